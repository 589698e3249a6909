import java.lang.management.ManagementFactory;
import tideline.base.bytes.ByteWriter;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Replaced;
import tideline.record.Write;
import tideline.record.merge.Entries;

/** Prints the CPU time of merging eight ordinary writes by four users. Run it with one build's classes, and then another's. */
void main() {
    var entries = new ByteWriter();
    for (int i = 1; i <= 8; i++) {
        var fields = List.of(Field.of("a", "" + i), Field.of("f" + i % 3, "1"));
        var replaces = List.of(new Replaced(new Tag((i + 3) % 4, Math.max(1, i - 1)), List.of("a"), false));
        Entries.append(new Write(new Tag(i % 4, i), i, Op.PATCH, Merge.KEEP, new Key("c", "k"), fields, replaces, "user" + i % 4), entries);
    }
    var threads = ManagementFactory.getThreadMXBean();
    var out = new ByteWriter();
    long best = Long.MAX_VALUE;
    for (int round = 0; round < 30; round++) {
        long start = threads.getCurrentThreadCpuTime();
        for (int i = 0; i < 100_000; i++) {
            out.clear();
            Entries.reduce(entries.buffer(), 0, entries.size(), out);
        }
        best = Math.min(best, threads.getCurrentThreadCpuTime() - start);
    }
    IO.println(best / 100_000 + " ns, " + out.size() + " bytes");
}
