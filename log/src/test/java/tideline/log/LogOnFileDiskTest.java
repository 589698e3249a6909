package tideline.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.fail;
import static tideline.log.LoggedWrites.KEEP_NOTHING;
import static tideline.log.LoggedWrites.readAll;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.base.disk.FileDisk;
import tideline.clock.Lineage;
import tideline.record.block.Block;

class LogOnFileDiskTest {
    private static final LogLimits LIMITS = new LogLimits(Long.MAX_VALUE, 20_000, 2048);

    private final LoggedWrites history = new LoggedWrites(6, 5);

    @Test
    void readersRacingAppendsRepackingAndTruncationGetTheRightWritesOrAreToldTheyAreGone(@TempDir Path folder) {
        List<List<Block>> commits =
                IntStream.range(0, 1000).mapToObj(_ -> history.next(3)).toList();
        try (Log log = Log.open(new FileDisk(folder.resolve("log")), new Lineage(), LIMITS);
                var threads = Executors.newCachedThreadPool()) {
            var appending = CompletableFuture.runAsync(() -> commits.forEach(blocks -> append(log, blocks)), threads);
            var repacking =
                    CompletableFuture.runAsync(() -> until(appending, () -> log.repack(Block.MAX_WRITES / 2)), threads);
            until(appending, () -> checkFromTheStart(log));
            CompletableFuture.allOf(appending, repacking).join();
        }
        try (Log log = Log.open(new FileDisk(folder.resolve("log")), new Lineage(), LIMITS)) {
            assertFalse(log.extent().oldest().isEmpty());
            assertEquals(history.tags(log.extent().start(), 3000), readAll(log));
        }
    }

    private static void append(Log log, List<Block> blocks) {
        log.append(blocks, 0);
        log.truncate(0, KEEP_NOTHING);
        log.maintain(0);
    }

    private static void until(CompletableFuture<?> done, Runnable step) {
        while (!done.isDone()) {
            step.run();
            Thread.yield();
        }
    }

    private void checkFromTheStart(Log log) {
        int start = (int) log.extent().start();
        switch (log.read(start, Long.MAX_VALUE, history.heldAt(0), 1 << 20)) {
            case LogRead.Found(var blocks, long next) ->
                assertEquals(
                        history.writes.subList(start, (int) next),
                        blocks.stream()
                                .flatMap(block -> block.writes().stream())
                                .toList());
            case LogRead.Gone() -> assertFalse(log.extent().start() <= start);
            case LogRead.Damaged damaged -> fail(damaged.toString());
        }
    }
}
