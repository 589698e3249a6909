package tideline.sync.refill;

import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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

    /** Replaced at each change, so that the loop reads it without waiting for the disk. */
    private volatile Map<String, Debt> debts;

    /** Blocks on the disk. A file that cannot be read stays there for the next start. */
    DebtFiles(Disk disk) {
        this.disk = disk;
        Map<String, Debt> found = new TreeMap<>();
        for (String file : disk.list()) {
            if (file.startsWith(PREFIX)
                    && COPIES.stream().anyMatch(file::endsWith)
                    && disk.readIfAble(file) instanceof byte[] bytes
                    && FramedFile.frameAt(bytes, 0) instanceof byte[] frame) {
                found.put(file.substring(0, file.indexOf('.')), Debt.readFrom(new ByteReader(frame)));
            }
        }
        debts = found;
    }

    /** By name, as they are now. Does no IO. */
    Map<String, Debt> all() {
        return debts;
    }

    /** Saving the same debt again, as after a full disk, adds nothing. */
    synchronized void save(Debt debt) {
        var out = new ByteWriter();
        debt.writeTo(out);
        byte[] frame = out.toBytes();
        String name = PREFIX + HexFormat.of().formatHex(Checksums.sha256().digest(frame), 0, Long.BYTES);
        byte[] contents =
                new ByteWriter().raw(FramedFile.headerOf(frame)).raw(frame).toBytes();
        COPIES.forEach(copy -> disk.replace(name + copy, contents));
        var next = new TreeMap<>(debts);
        next.put(name, debt);
        debts = next;
    }

    synchronized void delete(String name) {
        COPIES.forEach(copy -> disk.delete(name + copy));
        var next = new TreeMap<>(debts);
        next.remove(name);
        debts = next;
    }
}
