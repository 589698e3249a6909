package tideline.cli.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import tideline.client.Json;

/** The files in {@code mongodump}'s folder. Each collection has a {@code .bson} file and a {@code .metadata.json}. */
final class DumpFolder {
    private static final Pattern DOCUMENTS = Pattern.compile("\\.bson(\\.gz)?$");
    private static final Pattern METADATA = Pattern.compile("\\.metadata\\.json(\\.gz)?$");

    private final List<Path> files;

    /** @throws IllegalArgumentException if it is no dump, or a part of it is missing */
    DumpFolder(Path folder) throws IOException {
        try (var all = Files.walk(folder.toRealPath(), 2, FileVisitOption.FOLLOW_LINKS)) {
            files = all.sorted().toList();
        }
        for (Path file : files) {
            if (Files.notExists(file)) {
                throw new IllegalArgumentException(file + " is a link to nothing, so a part of the dump is missing");
            }
            if (METADATA.matcher(file.toString()).find()
                    && !hasPartner(file, METADATA, ".bson")
                    && describesDocuments(file)) {
                throw new IllegalArgumentException(
                        file
                                + " has no .bson file beside it. Copy that too, or remove this file to leave the collection out");
            }
        }
        if (documentFiles().isEmpty()) {
            throw new IllegalArgumentException(folder + " is a folder, and has none of mongodump's .bson files");
        }
    }

    List<Path> documentFiles() {
        return files.stream()
                .filter(file -> DOCUMENTS.matcher(file.toString()).find())
                .toList();
    }

    /** The log of changes lies beside the databases' folders, and has no metadata as a collection does. */
    boolean isOplog(Path file) {
        return (file.endsWith("oplog.bson") || file.endsWith("oplog.bson.gz"))
                && !hasPartner(file, DOCUMENTS, ".metadata.json");
    }

    private boolean hasPartner(Path file, Pattern ending, String partnersEnding) {
        String partner = ending.matcher(file.toString()).replaceFirst(partnersEnding);
        return files.contains(Path.of(partner)) || files.contains(Path.of(partner + ".gz"));
    }

    /** A view has no documents, and a time series has them under another name. */
    private static boolean describesDocuments(Path metadata) throws IOException {
        try (var file = new ImportFile(metadata, UTF_8);
                Reader text = file.text()) {
            JsonNode members = Json.read(text.readAllAsString(), JsonNode.class);
            return !members.path("options").has("viewOn")
                    && members.path("type").asText().matches("|collection");
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(metadata + " is damaged: " + e.getMessage(), e);
        }
    }
}
