import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;
import org.rocksdb.StringAppendOperator;

/**
 * Given a table before and after it was damaged, prints each of its keys in order, after a + if it can still be read and
 * a - if not. It asks RocksDB alone, so a replica's own account of the damage plays no part.
 */
public class UnreadableKeys {
    public static void main(String[] files) throws RocksDBException {
        RocksDB.loadLibrary();
        List<byte[]> keys = new ArrayList<>();
        SstFileReaderIterator sound = open(files[0]);
        for (sound.seekToFirst(); sound.isValid(); sound.next()) {
            keys.add(sound.key());
        }
        sound.status();
        Predicate<byte[]> isReadable = readableIn(files[1]);
        for (byte[] key : keys) {
            // The store's own rows, and the chunks of large records, begin with a zero.
            String name = key[0] == 0 ? "" : new String(key, UTF_8).replace('\0', '/');
            System.out.println((isReadable.test(key) ? "+" : "-") + name);
        }
    }

    private static Predicate<byte[]> readableIn(String file) {
        try {
            SstFileReaderIterator rows = open(file);
            return key -> {
                rows.seek(key);
                return rows.isValid();
            };
        } catch (RocksDBException cannotOpen) {
            return _ -> false;
        }
    }

    /** With options of its own, or the sound table's blocks would be served from their cache. */
    private static SstFileReaderIterator open(String file) throws RocksDBException {
        SstFileReader reader = new SstFileReader(new Options().setMergeOperator(new StringAppendOperator()));
        reader.open(file);
        return reader.newIterator(new ReadOptions());
    }
}
