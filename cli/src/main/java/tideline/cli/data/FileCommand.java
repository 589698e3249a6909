package tideline.cli.data;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLConnection;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tideline.client.FileField;
import tideline.client.Json;
import tideline.client.Tag;
import tideline.client.Tideline;
import tideline.client.Upload;

@Command(
        name = "file",
        description = "Saves and fetches the file in a field of a record.",
        subcommands = {FileCommand.Put.class, FileCommand.Get.class})
public final class FileCommand {
    static final class Place {
        @Parameters(index = "0", paramLabel = "COLLECTION")
        private String collection = "";

        @Parameters(index = "1", paramLabel = "ID")
        private String id = "";

        @Parameters(index = "2", paramLabel = "FIELD")
        private String field = "";

        FileField at(Tideline replica) {
            return replica.records(collection, Json.class).file(id, field);
        }
    }

    @Command(name = "put", description = "Saves a file of up to 4 GiB, and prints the write's tag.")
    static final class Put extends DataCommand {
        @Mixin
        private final Place place = new Place();

        @Parameters(index = "3", paramLabel = "FILE", description = "Or - to read standard input.")
        private Path file = Destination.DASH;

        @Option(names = "--type", paramLabel = "TYPE", description = "Such as image/jpeg. Default: by the file's name.")
        private @Nullable String type;

        @Mixin
        private final EditOptions options = new EditOptions();

        @Mixin
        private final PeerOption peer = new PeerOption();

        @Mixin
        private final PartialOption partial = new PartialOption();

        @Override
        ExitCode run(Tideline replica) throws IOException {
            FileField field = place.at(partial.applyTo(replica));
            Upload upload = options.applyTo(upload());
            try {
                var done = peer.timeout() instanceof Duration timeout
                        ? field.putThrough(upload, timeout)
                        : field.put(upload);
                Tag tag = done.saved().last();
                printSaved(Map.of("tag", tag, "file", done.file()), tag.text());
                return peer.outcomeOf(done.saved());
            } catch (UncheckedIOException e) {
                return fail(ExitCode.FAILED, "nothing was saved, because " + file + " cannot be read: " + e.getCause());
            }
        }

        private Upload upload() throws IOException {
            String given =
                    type != null ? type : URLConnection.guessContentTypeFromName(String.valueOf(file.getFileName()));
            String known = Objects.requireNonNullElse(given, "application/octet-stream");
            return file.equals(Destination.DASH) ? Upload.of(() -> System.in, -1, known) : Upload.of(file, known);
        }
    }

    @Command(name = "get", description = "Fetches a file, through the replica from a peer if need be.")
    static final class Get extends ReadCommand {
        @Mixin
        private final Place place = new Place();

        @Parameters(
                index = "3",
                arity = "0..1",
                paramLabel = "FILE",
                description = "Appears only once it is whole and on disk. Default: -, which is standard output.")
        private Path file = Destination.DASH;

        @Option(names = "--tag", paramLabel = "TAG", description = "Fetch this conflicting value.")
        private @Nullable String tag;

        /** As for an export: the file that is there may be the only copy of something else. */
        @Option(names = "--overwrite", description = "Replace FILE if it exists.")
        private boolean overwrite;

        @Override
        ExitCode read(Tideline replica) throws IOException {
            FileField field = place.at(replica).waitingUpTo(timeout);
            Optional<FileField.Content> found = (tag == null ? field : field.writtenAs(new Tag(tag))).open();
            if (found.isEmpty()) {
                return fail(
                        ExitCode.NOT_FOUND,
                        "this replica knows no such file in %s of %s/%s"
                                .formatted(place.field, place.collection, place.id));
            }
            try (FileField.Content content = found.get();
                    Destination output = Destination.open(file, overwrite)) {
                content.bytes().transferTo(output.stream());
                output.finish();
                if (!Destination.isStandardOutput(file)) {
                    print(
                            Map.of("bytes", content.sizeBytes(), "type", content.type()),
                            "saved " + HumanText.bytes(content.sizeBytes()) + " to " + file);
                }
                return ExitCode.DONE;
            }
        }
    }
}
