package tideline.sync.fork;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.large.LargeRecord;
import tideline.record.merge.RecordState;
import tideline.record.range.Scope;
import tideline.store.api.View;

class ForkCopiesTest {
    /** No client can write while copies are made. */
    @Test
    void writesToTwoLargeRecordsByTurnsReadEachOnceAndAreCopiedInOrder() {
        List<Write> writes = LongStream.rangeClosed(1, 20)
                .mapToObj(tick -> new Write(
                        new Tag(1, tick),
                        tick,
                        Op.PATCH,
                        Merge.KEEP,
                        new Key("lines", "L" + tick % 2),
                        List.of(Field.of("f" + tick, "1")),
                        List.of()))
                .toList();
        List<Object> read = new ArrayList<>();
        var view = (View) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {View.class}, (_, method, key) -> {
                    if (method.getName().equals("scope")) {
                        return Scope.ALL;
                    }
                    read.add(key[0]);
                    return LargeRecord.of(writes.stream()
                            .filter(write -> write.key().equals(key[0]))
                            .map(RecordState::of)
                            .reduce(RecordState.EMPTY, RecordState::merge));
                });

        List<Write> copies = ForkCopies.copiesOf(writes, 0, new Tag(2, 0), view);

        assertEquals(2, read.size());
        assertEquals(
                writes.stream()
                        .map(write -> List.of(write.tag().tick(), write.fields()))
                        .toList(),
                copies.stream()
                        .map(copy -> List.of(copy.tag().tick(), copy.fields()))
                        .toList());
    }
}
