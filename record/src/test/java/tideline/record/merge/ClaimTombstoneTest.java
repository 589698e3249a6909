package tideline.record.merge;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.util.List;
import org.junit.jupiter.api.Test;
import tideline.base.bytes.ByteWriter;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Replaced;
import tideline.record.Write;
import tideline.record.entry.StoredRecord;
import tideline.record.entry.Tombstone;
import tideline.record.large.LargeRecord;

class ClaimTombstoneTest {
    private static final Key KEY = new Key("defects", "D1");
    private static final List<Field> VALUE = List.of(Field.of("a", "1"));
    private static final RecordState REMOVAL =
            write(new Tag(2, 1), Op.DELETE, List.of(), new Replaced(new Tag(1, 2), List.of(Tombstone.CLAIM), false));
    private static final RecordState CLAIM = write(new Tag(1, 2), Op.PATCH, List.of());

    @Test
    void aRecordWhoseOnlyClaimIsRemovedIsGone() {
        inEveryForm(REMOVAL, CLAIM).forEach(record -> assertNull(record.visible(KEY)));
    }

    @Test
    void theEarlierValuesOfTheClaimsClockStay() {
        inEveryForm(REMOVAL, CLAIM, write(new Tag(1, 1), Op.PATCH, VALUE))
                .forEach(record -> assertEquals(VALUE, record.visible(KEY).body()));
    }

    private static List<StoredRecord> inEveryForm(RecordState... writes) {
        var all = new ByteWriter();
        List.of(writes).forEach(write -> all.raw(write.bytes()));
        var small = new RecordState(all.toBytes());
        var streamed = new ByteWriter();
        LargeRecord.of(small).reduce().appendAll(streamed);
        return List.of(small, small.reduced(), LargeRecord.of(small), new RecordState(streamed.toBytes()).merge(CLAIM));
    }

    private static RecordState write(Tag tag, Op op, List<Field> fields, Replaced... replaces) {
        return RecordState.of(new Write(tag, tag.tick(), op, Merge.KEEP, KEY, fields, List.of(replaces)));
    }
}
