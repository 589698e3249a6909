package tideline.lab.postgres;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.fleet.ReplicaSpec;

/** One run of {@code tideline mirror postgres}. Closing it is {@code kill -9}. */
public final class MirrorProcess implements AutoCloseable {
    private final Path output;
    private final Process process;
    private final Thread onExit;

    public MirrorProcess(Path folder, String jdbcUrl, List<ReplicaProcess> replicas, String... flags)
            throws IOException {
        this(folder, jdbcUrl, replicas, Map.of(), flags);
    }

    public MirrorProcess(
            Path folder, String jdbcUrl, List<ReplicaProcess> replicas, Map<String, String> variables, String... flags)
            throws IOException {
        List<String> command =
                new ArrayList<>(List.of(ReplicaSpec.ownLauncher().toString(), "mirror", "postgres", "--to", jdbcUrl));
        replicas.forEach(
                replica -> command.addAll(List.of("--url", replica.api().url())));
        command.addAll(List.of(flags));
        output = Files.createTempFile(folder, "mirror-", ".log");
        var builder = new ProcessBuilder(command);
        builder.environment().putAll(variables);
        process = builder.redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
        onExit = new Thread(process::destroyForcibly);
        Runtime.getRuntime().addShutdownHook(onExit);
    }

    public Process process() {
        return process;
    }

    /** All that it has printed so far. */
    public String output() throws IOException {
        return Files.readString(output);
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
        Runtime.getRuntime().removeShutdownHook(onExit);
    }
}
