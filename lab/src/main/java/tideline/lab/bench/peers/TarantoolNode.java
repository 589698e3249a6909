package tideline.lab.bench.peers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A Tarantool process that runs {@code node.lua}. */
final class TarantoolNode implements AutoCloseable {
    private final Path folder;
    private final Process process;

    /** @param ports its own, and then its source's if it has one */
    TarantoolNode(Path folder, List<String> launcher, int... ports) throws IOException {
        this.folder = Files.createDirectories(folder);
        try (InputStream script = requireNonNull(TarantoolNode.class.getResourceAsStream("node.lua"))) {
            Files.copy(script, folder.resolve("node.lua"));
        }
        List<String> command = new ArrayList<>(launcher);
        command.addAll(List.of("tarantool", "node.lua"));
        for (int port : ports) {
            command.add(Integer.toString(port));
        }
        this.process = new ProcessBuilder(command)
                .directory(folder.toFile())
                .redirectError(Redirect.INHERIT)
                .start();
        answer();
    }

    String ask(String command) throws IOException {
        process.getOutputStream().write((command + "\n").getBytes(UTF_8));
        process.getOutputStream().flush();
        return answer();
    }

    ProcessHandle handle() {
        return process.toHandle();
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }

    private String answer() throws IOException {
        String line = process.inputReader(UTF_8).readLine();
        if (line == null) {
            throw new IOException("Tarantool ended: "
                    + Files.readAllLines(folder.resolve("tarantool.log")).getLast());
        }
        return line;
    }
}
