package tideline.store.memtable;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import tideline.record.Key;
import tideline.store.api.KeyLayout;
import tideline.store.rocks.DiskView;
import tideline.store.row.KeyRange;
import tideline.store.row.RowKeys;
import tideline.store.row.SortedRun;

/** The layout of an open view's files and runs. Cuts follow the files alone, which hold nearly all of a large store. */
record StoreLayout(DiskView disk, List<SortedRun> runs) implements KeyLayout {
    @Override
    public List<Key> cutsAfter(Key after, long everyBytes, int count) {
        return disk.cutsFrom(RowKeys.after(after), everyBytes, count).stream()
                .map(StoreLayout::keyNear)
                .filter(cut -> Key.ORDER.compare(cut, after) > 0)
                .distinct()
                .sorted(Key.ORDER)
                .toList();
    }

    @Override
    public long bytesBetween(Key after, Key last) {
        return Key.ORDER.compare(after, last) < 0
                ? disk.bytesIn(new KeyRange(RowKeys.after(after), RowKeys.after(last)))
                : 0;
    }

    @Override
    public String idBefore(Key key, int records) {
        var range = new KeyRange(RowKeys.of(key.collection(), ""), RowKeys.of(key));
        return Stream.concat(
                        Stream.ofNullable(disk.keyBefore(range, records)),
                        runs.stream().map(run -> run.keyBefore(range.until(), records)))
                .filter(Objects::nonNull)
                .filter(found -> range.notBelow(found).isPresent() && Arrays.compareUnsigned(found, range.from()) > 0)
                .max(Arrays::compareUnsigned)
                .map(found -> RowKeys.parse(found, 0, found.length).id())
                .orElse("");
    }

    /** A cut is any bytes, padded with zeros. */
    private static Key keyNear(byte[] cut) {
        String[] parts = new String(cut, UTF_8).split("\0", 3);
        return new Key(parts[0], parts.length > 1 ? parts[1] : "");
    }
}
