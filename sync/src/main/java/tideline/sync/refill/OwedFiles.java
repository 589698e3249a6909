package tideline.sync.refill;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.disk.Disk;
import tideline.base.disk.FramedFile;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.log.outbox.Parcel;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.origin.BlindEdit;
import tideline.record.origin.OwedRemovals;
import tideline.sync.host.Environment;
import tideline.sync.migration.OldOutlines;

/**
 * The outlines of blind writes that were admitted without some of their needs. They lie in the outbox's folder, in two
 * copies, until those needs have come after all. Blocks.
 *
 * <pre>
 * owed-ID.a, owed-ID.b   a frame for each parcel
 * frame                  writer | needs, or nothing if they are the last frame's  | (stamp:8 | edit)...</pre>
 */
final class OwedFiles {
    private static final String PREFIX = "owed-";

    /** What one record is owed for blind writes that followed one map. */
    record Owed(String writer, ClockMap former, Key key, OwedRemovals removals) {
        boolean followsSameAs(Owed other) {
            return writer.equals(other.writer) && former.equals(other.former);
        }
    }

    /** @param field null for all of them */
    private record Touched(String writer, Key key, @Nullable String field) {}

    private final Environment env;
    private final Disk disk;

    OwedFiles(Environment env) {
        this.env = env;
        disk = env.outbox().folder();
    }

    /**
     * Saves the outlines of the parked blind writes whose needs cannot be met.
     *
     * @throws DiskFullException if it must be tried again
     */
    void saveParked() {
        CausalContext logged = env.causalContext(env.newest());
        CausalContext reachable = env.causalContext(env.outbox().reachableFrom(env.newest()));
        var contents = new ByteWriter();
        Set<Touched> touched = new HashSet<>();
        Set<Long> wholeClocks = new HashSet<>();
        ClockMap[] lastNeeds = {ClockMap.EMPTY};
        env.outbox().forEach(entry -> {
            Parcel parcel = entry.parcel();
            if (parcel.isBlind() && !logged.covers(parcel.lastTags()) && !reachable.covers(parcel.needs())) {
                parcel.blocks().getFirst().ranges().openings().forEach(clock -> wholeClocks.add(clock.id()));
                boolean followsUnknown = !wholeClocks.contains(parcel.lastTags().clock(0));
                byte[] frame = frameOf(parcel, lastNeeds[0], touched, followsUnknown);
                contents.raw(FramedFile.headerOf(frame)).raw(frame);
                lastNeeds[0] = parcel.needs();
            }
        });
        if (contents.size() > 0) {
            String name = PREFIX + env.outbox().end();
            List.of(".a", ".b").forEach(copy -> disk.replace(name + copy, contents.toBytes()));
        }
    }

    /** Of each pair of copies, the one that goes further. */
    List<Owed> read(List<String> files) {
        Map<String, List<Owed>> byId = new LinkedHashMap<>();
        files.forEach(file -> byId.merge(
                file.substring(0, file.indexOf('.')),
                read(file),
                (one, other) -> one.size() >= other.size() ? one : other));
        return byId.values().stream().flatMap(List::stream).toList();
    }

    void delete(List<String> files) {
        files.forEach(disk::delete);
    }

    List<String> list() {
        return disk.list().stream().filter(file -> file.startsWith(PREFIX)).toList();
    }

    /** @param followsUnknown whether its clock has earlier writes that are not outlined */
    private byte[] frameOf(Parcel parcel, ClockMap lastNeeds, Set<Touched> touched, boolean followsUnknown) {
        String writer = Objects.requireNonNullElse(
                env.lineage().writerOf(parcel.lastTags().clock(0)), "");
        var out = new ByteWriter().string(writer);
        (parcel.needs().equals(lastNeeds) ? ClockMap.EMPTY : parcel.needs()).writeTo(out);

        for (Block block : parcel.blocks()) {
            for (Write write : block.writes()) {
                if (write.merge() == Merge.KEEP) {
                    // Only the first write to a field replaces a former value as the one that was shown.
                    Predicate<String> wasTouched = field -> followsUnknown
                            || touched.contains(new Touched(writer, write.key(), field))
                            || touched.contains(new Touched(writer, write.key(), null));
                    write(BlindEdit.of(write), wasTouched, out.fixedLong(write.stamp()));
                }
                write.fields().forEach(field -> touched.add(new Touched(writer, write.key(), field.name())));
                if (write.op() != Op.PATCH) {
                    touched.add(new Touched(writer, write.key(), null));
                }
            }
        }
        return out.toBytes();
    }

    private static void write(BlindEdit edit, Predicate<String> foundValue, ByteWriter out) {
        out.varLong(List.of(Op.PUT, Op.PATCH, Op.DELETE).indexOf(edit.op()));
        out.string(edit.key().collection()).string(edit.key().id());
        out.list(
                edit.fields(),
                (field, to) ->
                        to.string(field.name()).bool(field.isSet()).varLong(foundValue.test(field.name()) ? 1 : 0));
        out.list(edit.resolves(), Tag::writeTo);
    }

    private List<Owed> read(String file) {
        List<Owed> owed = new ArrayList<>();
        byte[] bytes = Objects.requireNonNullElse(disk.readIfAble(file), new byte[0]);
        ClockMap former = ClockMap.EMPTY;
        for (byte[] frame : FramedFile.framesIn(bytes)) {
            var in = new ByteReader(frame);
            String writer = in.string();
            ClockMap needs = ClockMap.readFrom(in);
            former = needs.isEmpty() ? former : needs;

            while (in.remaining() > 0) {
                owed.add(readOutline(writer, former, in));
            }
        }
        return owed;
    }

    private static Owed readOutline(String writer, ClockMap former, ByteReader in) {
        long stamp = in.fixedLong();
        BlindEdit edit = OldOutlines.readEdit(in);
        var removals = new OwedRemovals();
        removals.add(edit, stamp);
        return new Owed(writer, former, edit.key(), removals);
    }
}
