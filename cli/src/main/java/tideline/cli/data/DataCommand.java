package tideline.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedWriter;
import java.io.Closeable;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tideline.client.Json;
import tideline.client.Tideline;
import tideline.client.TidelineException.NoAnswer;
import tideline.client.TidelineException.Refused;

/** What the commands that call a running replica share: its address, their output, and their exit codes. */
@Command(
        sortOptions = false,
        exitCodeListHeading = "%nExit codes:%n",
        exitCodeList = {
            "0:Done.",
            "1:Refused or failed; the message says why.",
            "2:Bad arguments or input.",
            "3:No such record.",
            "4:What was waited for has not happened yet. A write is saved all the same.",
            "5:The replica did not answer, or failed. A write may or may not be saved.",
            "6:The record was not as --if-match or --if-none-match asked. Nothing was saved."
        })
abstract class DataCommand implements Callable<Integer> {
    @Mixin
    private final ReplicaOptions replica = new ReplicaOptions();

    @Option(names = "--json", description = "Print JSON, one value a line.")
    boolean json;

    // Not System.out, which hides a full disk or a closed pipe and would let a cut export exit with 0.
    final Writer out = new BufferedWriter(new OutputStreamWriter(new FileOutputStream(FileDescriptor.out), UTF_8));

    abstract ExitCode run(Tideline replica) throws IOException, InterruptedException;

    boolean onlyReads() {
        return false;
    }

    final Tideline connectTo(String url) throws IOException {
        return Tideline.connect(replica.endpointAt(url));
    }

    @Override
    public final Integer call() throws InterruptedException {
        return attempt().code;
    }

    private ExitCode attempt() throws InterruptedException {
        try (Tideline client = Tideline.connect(replica.endpoint());
                Closeable _ = out::flush) {
            return run(client);
        } catch (Refused e) {
            return fail(ExitCode.ofRefusal(e.status(), !onlyReads()), e.getMessage());
        } catch (NoAnswer e) {
            return fail(ExitCode.NO_ANSWER, e.getMessage());
        } catch (IllegalArgumentException e) {
            return fail(ExitCode.BAD_USAGE, e.getMessage());
        } catch (NoSuchFileException e) {
            return fail(ExitCode.BAD_USAGE, "no such file or folder: " + e.getFile());
        } catch (IOException e) {
            return fail(ExitCode.FAILED, e instanceof FileSystemException ? e : e.getMessage());
        }
    }

    /** Prints one result, as JSON or for a person. */
    final void print(Object value, String forPeople) throws IOException {
        out.write(lineOf(value, forPeople));
    }

    /** For a write that is saved. A failure to print must not fail the command, or a script would write it again. */
    final void printSaved(Object value, String forPeople) {
        try {
            new FileOutputStream(FileDescriptor.out)
                    .write(lineOf(value, forPeople).getBytes(UTF_8));
        } catch (IOException e) {
            System.err.println("tideline: saved, but cannot print so: " + e.getMessage());
        }
    }

    private String lineOf(Object value, String forPeople) {
        return (json ? Json.of(value).toString() : HumanText.harmless(forPeople)) + "\n";
    }

    static ExitCode fail(ExitCode exit, @Nullable Object reason) {
        return exit.because(reason);
    }
}
