package tideline.record.merge;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tideline.clock.ByteReader;
import tideline.clock.Coverage;
import tideline.clock.MalformedException;
import tideline.clock.Stamps;
import tideline.record.block.Syntax;

/** Proves that entries from a peer could have come from legal writes, so that no later read or merge trips on them. */
public final class EntryCheck {
    private final Coverage claimed;
    private @Nullable Slice lastSoundNames;
    private long highestStamp;

    /** @param claimed the writes that the entries are said to add up to */
    public EntryCheck(Coverage claimed) {
        this.claimed = claimed;
    }

    /** Throws {@link MalformedException} unless the entries are sound. The bytes must not change afterwards. */
    public void check(byte[] bytes, int offset, int length) {
        for (ByteReader in = new ByteReader(bytes, offset, length); in.remaining() > 0; ) {
            Entry entry = Entry.read(bytes, in);
            MalformedException.unless(entry.isKnownTo(claimed), "an entry is beyond the snapshot's map");
            switch (entry) {
                case Version version -> checkVersion(version);
                case Removal removal -> checkRemoval(removal);
            }
        }
    }

    public long highestStamp() {
        return highestStamp;
    }

    private void checkVersion(Version version) {
        MalformedException.unless(version.kind() <= Version.LATEST_WHOLE, "unknown kind of entry");
        MalformedException.unless(version.tick() > 0 && Stamps.isLegal(version.stamp()), "illegal tick or stamp");
        highestStamp = Math.max(highestStamp, version.stamp());
        List<Cell> cells = version.cells();
        if (!version.names().equals(lastSoundNames)) {
            Set<Slice> names = new HashSet<>();
            for (Cell cell : cells) {
                MalformedException.unless(isName(cell.name()) && names.add(cell.name()), "illegal field names");
            }
            lastSoundNames = version.names();
        }
        for (Cell cell : cells) {
            Slice value = cell.value();
            MalformedException.unless(
                    value.isNone()
                            || cell.name().isNone()
                            || Syntax.isJson(value.bytes(), value.contentFrom(), value.to() - value.contentFrom()),
                    "value is not one line of JSON");
        }
    }

    private static void checkRemoval(Removal removal) {
        MalformedException.unless(
                removal.tick() > 0 && removal.tick() < Long.MAX_VALUE && removal.removerTick() > 0, "illegal tick");
        MalformedException.unless(isName(removal.field()), "illegal field name");
    }

    private static boolean isName(Slice name) {
        return Syntax.isUtf8(name.bytes(), name.contentFrom(), name.to() - name.contentFrom());
    }
}
