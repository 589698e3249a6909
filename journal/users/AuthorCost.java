import java.lang.management.ManagementFactory;
import java.lang.reflect.Constructor;
import tideline.base.bytes.ByteWriter;
import tideline.clock.Lineage;
import tideline.lab.workload.Workload;
import tideline.lab.workload.WriteHistory;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.record.block.DecodedBlock;
import tideline.record.merge.BlockEntries;
import tideline.record.merge.Entries;

// What a user's name adds to the railway's writes. On a build from before users, it measures only anonymous writes.
//     java -cp 'lab/target/lib/*:cli/target/lib/*' journal/users/AuthorCost.java anonymous|one|crews|random

static final int WRITES = 600_000;

void main(String[] args) throws Exception {
    var lineage = new Lineage();
    var history = new WriteHistory(new Workload(1, Workload.DEFAULT_ASSETS), Workload.WRITERS, lineage, 1_800_000_000_000L);
    List<Write> writes = new ArrayList<>(history.next(WRITES).get());
    if (!args[0].equals("anonymous")) {
        name(writes, args[0]);
    }
    long[] best = {Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE};
    List<Block> blocks = List.of();
    var rows = new ByteWriter();
    var reduced = new ByteWriter();
    int[] ends = new int[WRITES + 1];
    for (int round = 0; round < 20; round++) {
        long start = cpuNanos();
        blocks = Blocks.encode(writes, lineage);
        long encoded = cpuNanos();
        rows.clear();
        int count = 0;
        for (Block block : blocks) {
            DecodedBlock decoded = Block.parse(block.bytes()).decoded();
            var entries = new BlockEntries(decoded);
            for (int row = 0; row < decoded.size(); row++) {
                entries.append(row, rows);
                ends[++count] = rows.size();
            }
        }
        long decoded = cpuNanos();
        for (int i = 0; i < WRITES; i += 2, reduced.clear()) {
            Entries.reduce(rows.buffer(), ends[i], ends[i + 2] - ends[i], reduced);
        }
        long[] took = {encoded - start, decoded - encoded, cpuNanos() - decoded};
        Arrays.setAll(best, step -> Math.min(best[step], took[step]));
    }
    IO.println("%s: block %.2f B, row %.1f B, encode %d ns, decode to rows %d ns, merge %d ns".formatted(
            args[0], Blocks.sizeBytes(blocks) / (double) WRITES, rows.size() / (double) WRITES,
            best[0] / WRITES, best[1] / WRITES, best[2] / WRITES));
}

// A writer has one user, or a crew of ten; or any of 25,000 makes any write. A name is 12 random letters.
void name(List<Write> writes, String mode) throws Exception {
    Constructor<?> make = Stream.of(Write.class.getConstructors()).filter(each -> each.getParameterCount() == 8).findAny().orElseThrow();
    var random = new Random(1);
    for (int i = 0; i < writes.size(); i++) {
        Write write = writes.get(i);
        long user = mode.equals("random") ? random.nextInt(25_000) : write.tag().clock() + random.nextInt(mode.equals("crews") ? 10 : 1);
        String name = new String(new SplittableRandom(user).ints(12, 'a', 'z').toArray(), 0, 12);
        writes.set(i, (Write) make.newInstance(
                write.tag(), write.stamp(), write.op(), write.merge(), write.key(), write.fields(), write.replaces(), name));
    }
}

long cpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
}
