package tideline.record.update;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import tideline.clock.Clock;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Merged;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.record.merge.RecordState;
import tideline.record.origin.BlindTotals;
import tideline.record.origin.UpdateExpander;
import tideline.record.origin.WritePreparer;

/** One record, at a replica that prepares its writes as a real one does. */
final class UpdatingReplica {
    static final Key KEY = new Key("stock", "bolts");

    /** What some replicas share: the clocks, and a wall time that moves on with each commit. */
    static final class World {
        final Lineage lineage = new Lineage();
        long nowMillis = 1_000;

        long openClock(String writer) {
            lineage.add(new Clock(lineage.size() + 1, writer, List.of()));
            return lineage.size();
        }
    }

    private final World world;
    private final String name;
    private Tag next;
    RecordState state = RecordState.EMPTY;

    UpdatingReplica(World world, String name) {
        this.world = world;
        this.name = name;
        restart();
    }

    void restart() {
        next = new Tag(world.openClock(name), 1);
    }

    /** A snapshot of its disk and its memory. */
    UpdatingReplica snapshot() {
        var twin = new UpdatingReplica(world, name);
        twin.next = next;
        twin.state = state;
        return twin;
    }

    List<Write> patch(Field... fields) {
        return write(Op.PATCH, Merge.KEEP, fields);
    }

    List<Write> write(Op op, Merge merge, Field... fields) {
        return commit(List.of(List.of(new Edit(op, merge, KEY, List.of(fields), List.of()))));
    }

    /** A request that is refused is left out, unless it is the only one. */
    List<Write> commit(List<List<Edit>> requests) {
        var writer = new UpdateExpander.Writer(next, ++world.nowMillis, UpdatedFields.all(), new BlindTotals(""));
        var expander = new UpdateExpander(requests, writer, _ -> true, _ -> state);
        List<Edit> edits = new ArrayList<>();
        for (List<Edit> request : requests) {
            try {
                edits.addAll(expander.expand(request));
            } catch (WrongTypeException e) {
                if (requests.size() == 1) {
                    throw e;
                }
            }
        }
        List<Write> writes = new WritePreparer(world.lineage, name, _ -> state)
                .prepare(edits, next, state.highestStamp(), world.nowMillis);
        next = new Tag(next.clock(), next.tick() + writes.size());
        Blocks.encode(writes, world.lineage)
                .forEach(block -> Block.parse(block.bytes()).writes().forEach(this::apply));
        return writes;
    }

    void apply(Write write) {
        state = state.merge(RecordState.of(write));
    }

    /** As the repair of a fork does, and the import of salvaged lines. */
    void applyCopyOf(Write write) {
        apply(write.withTag(new Tag(world.openClock("copier"), 1)).withReplaces(List.of()));
    }

    void meet(UpdatingReplica other) {
        state = state.merge(other.state);
        other.state = state;
    }

    /** The field's JSON, or null. */
    String get(String field) {
        return state.visible(KEY) instanceof Merged record
                ? record.body().stream()
                        .filter(each -> each.name().equals(field))
                        .map(each -> new String(each.json(), UTF_8))
                        .findFirst()
                        .orElse(null)
                : null;
    }
}
