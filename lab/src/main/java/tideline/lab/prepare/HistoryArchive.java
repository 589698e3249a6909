package tideline.lab.prepare;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.lab.measure.Progress;
import tideline.lab.measure.Stopwatch;
import tideline.lab.oracle.RecordOracle;
import tideline.lab.workload.Preload;
import tideline.lab.workload.Workload;
import tideline.record.block.Block;

/**
 * A fleet's history as files of encoded blocks. Making up a write costs several times as much as applying it, so a
 * history is made up once, and every replica's folder is then built from it, here or on another machine.
 *
 * <p>Each file appears whole, and a reader waits for one that is missing. So folders can be built while the history is
 * still being recorded.
 */
public final class HistoryArchive {
    private static final String PLAN = "plan.json";
    private static final String SAMPLE = "sample.json";
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final ObjectMapper JSON = new ObjectMapper();

    private final URI folder;
    private final HistoryPlan plan;

    /** @param folder a local one, or one that a web server offers */
    public HistoryArchive(URI folder) throws IOException, InterruptedException {
        this.folder = URI.create(folder.toString().replaceFirst("/?$", "/"));
        this.plan = JSON.readValue(await(PLAN), HistoryPlan.class);
    }

    public static boolean isComplete(Path folder) {
        return Files.exists(folder.resolve(SAMPLE));
    }

    /** Begins an archive, so that it can be opened. {@link #record} fills it. */
    public static void create(Path folder, HistoryPlan plan) throws IOException {
        publish(Files.createDirectories(folder).resolve(PLAN), JSON.writeValueAsBytes(plan));
    }

    public static void record(Path folder, HistoryPlan plan) throws IOException, InterruptedException {
        Workload workload = plan.workload();
        RecordOracle oracle = new RecordOracle(workload);
        long startMillis = System.currentTimeMillis() - plan.minutes() * 60_000L;
        HistoryBuilder builder = new HistoryBuilder(workload, oracle, startMillis, plan.writesPerSecond());
        Preload preload = builder.preloadOfAssets();
        for (int part = 0; part < plan.parts(); part++) {
            List<Block> blocks = new ArrayList<>();
            HistoryBuilder.Sink gather = (more, _) -> blocks.addAll(more);
            if (part < plan.preloadParts()) {
                int assets = Math.min(HistoryPlan.ASSETS_PER_PART, plan.assets() - part * HistoryPlan.ASSETS_PER_PART);
                builder.add(assets, preload::next, gather);
            } else {
                builder.add(plan.writesIn(1), builder.history()::next, gather);
            }
            Path file = folder.resolve(nameOf(part));
            builder.afterDelivery(() -> publish(file, bytesOf(blocks)));
            Progress.update("recorded %d of the history's %d parts", part, plan.parts());
        }
        builder.deliverAll();
        publish(folder.resolve(SAMPLE), JSON.writeValueAsBytes(oracle.sample()));
    }

    public HistoryPlan plan() {
        return plan;
    }

    List<Block> part(int number) throws IOException, InterruptedException {
        return new ByteReader(await(nameOf(number))).list(in -> Block.parse(in.sized()));
    }

    /** What some records must hold at the history's end. */
    public RecordOracle.Sample sample() throws IOException, InterruptedException {
        return JSON.readValue(await(SAMPLE), RecordOracle.Sample.class);
    }

    private static byte[] bytesOf(List<Block> blocks) {
        ByteWriter out = new ByteWriter();
        return out.list(blocks, (block, _) -> out.sized(block.bytes())).toBytes();
    }

    private static void publish(Path file, byte[] bytes) throws IOException {
        Path draft = Files.write(file.resolveSibling(file.getFileName() + ".draft"), bytes);
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    }

    private static String nameOf(int part) {
        return "%05d.blocks".formatted(part);
    }

    private byte[] await(String name) throws IOException, InterruptedException {
        for (Stopwatch watch = new Stopwatch(); ; Thread.sleep(200)) {
            try (InputStream in = folder.resolve(name).toURL().openStream()) {
                return in.readAllBytes();
            } catch (FileNotFoundException e) {
                if (watch.seconds() > PATIENCE.toSeconds()) {
                    throw e;
                }
            }
        }
    }
}
