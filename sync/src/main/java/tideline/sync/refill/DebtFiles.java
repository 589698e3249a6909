package tideline.sync.refill;

import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.Checksums;
import tideline.base.disk.Disk;
import tideline.base.disk.FramedFile;

/** Keeps each {@link Debt} twice in the outbox's folder, as {@code owed-HASH.a} and {@code .b}. Thread-safe. */
final class DebtFiles {
    private static final String PREFIX = "owed-";
    private static final List<String> COPIES = List.of(".a", ".b");

    private final Disk disk;
    private final Map<String, Debt> debts = new ConcurrentSkipListMap<>();

    /** Blocks on the disk. A file that cannot be read stays there for the next start. */
    DebtFiles(Disk disk) {
        this.disk = disk;
        for (String file : disk.list()) {
            if (file.startsWith(PREFIX)
                    && COPIES.stream().anyMatch(file::endsWith)
                    && disk.readIfAble(file) instanceof byte[] bytes
                    && FramedFile.frameAt(bytes, 0) instanceof byte[] frame) {
                debts.put(file.substring(0, file.indexOf('.')), Debt.readFrom(new ByteReader(frame)));
            }
        }
    }

    /** By name. Not a copy, and does no IO. */
    Map<String, Debt> all() {
        return debts;
    }

    /** Saving the same debt again, as after a full disk, adds nothing. */
    void save(Debt debt) {
        var out = new ByteWriter();
        debt.writeTo(out);
        byte[] frame = out.toBytes();
        String name = PREFIX + HexFormat.of().formatHex(Checksums.sha256().digest(frame), 0, Long.BYTES);
        byte[] contents =
                new ByteWriter().raw(FramedFile.headerOf(frame)).raw(frame).toBytes();
        COPIES.forEach(copy -> disk.replace(name + copy, contents));
        debts.put(name, debt);
    }

    void delete(String name) {
        COPIES.forEach(copy -> disk.delete(name + copy));
        debts.remove(name);
    }
}
