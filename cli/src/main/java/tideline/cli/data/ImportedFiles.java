package tideline.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileNotFoundException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.Limit;
import tideline.client.Edit;
import tideline.client.FileField;
import tideline.client.FileReference;
import tideline.client.Json;
import tideline.client.Tideline;
import tideline.client.TidelineException.Refused;
import tideline.client.Upload;
import tideline.files.content.FileId;

/**
 * An export has the references to files, and not their bytes. This finds the imported references whose bytes the fleet lacks,
 * and copies those from the replica that made the export, if it is given one. Thread-safe.
 */
final class ImportedFiles {
    private record Holder(String collection, String id, String field, FileReference file) {
        FileField in(Tideline replica) {
            return replica.records(collection, Json.class).file(id, field);
        }
    }

    private final Tideline replica;
    private final @Nullable Tideline source;
    private final AtomicLong missing = new AtomicLong();

    ImportedFiles(Tideline replica, @Nullable Tideline source) {
        this.replica = replica;
        this.source = source;
    }

    /** How many references have been left without their bytes. */
    long missing() {
        return missing.get();
    }

    /** For writes that have been saved, since only a reference keeps a file from being reclaimed. */
    void supply(List<Edit> saved) {
        List<Holder> all =
                saved.stream().flatMap(edit -> holdersIn(edit).stream()).toList();
        for (List<Holder> some : all.stream()
                .gather(Gatherers.windowFixed(Limit.DELIVERY_KEYS.max()))
                .toList()) {
            List<Boolean> areKept =
                    replica.keepsFiles(some.stream().map(Holder::file).toList());
            for (int i = 0; i < some.size(); i++) {
                if (!areKept.get(i)) {
                    supply(some.get(i));
                }
            }
        }
    }

    private void supply(Holder holder) {
        try {
            if (!isStillHeld(holder)) {
                return;
            }
            if (source == null) {
                noteMissing(holder, "neither this replica nor a depot in its reach has it");
            } else {
                copy(holder, source);
            }
        } catch (Refused | UncheckedIOException failure) {
            noteMissing(holder, "it could not be copied: " + failure.getMessage());
        }
    }

    /** A later line, or another client, may have changed the field. */
    private boolean isStillHeld(Holder holder) {
        return replica.records(holder.collection(), Json.class)
                .get(holder.id())
                .map(record -> record.body().members().get(holder.field()))
                .filter(value -> value.toString().contains(holder.file().hash()))
                .isPresent();
    }

    /** On the condition of the file's own ETag, an upload makes no write. */
    private void copy(Holder holder, Tideline from) {
        String etag = "\"" + holder.file().hash() + "\"";
        Upload.Source bytes = () -> holder.in(from)
                .ifStill(etag)
                .open()
                .orElseThrow(() -> new FileNotFoundException("that replica's record has no such file"))
                .bytes();
        holder.in(replica)
                .put(Upload.of(bytes, holder.file().bytes(), holder.file().type())
                        .ifUnchanged(etag));
    }

    private void noteMissing(Holder holder, String reason) {
        missing.incrementAndGet();
        System.err.println("tideline: "
                + HumanText.harmless("the file in '%s' of '%s/%s' is missing, since %s"
                        .formatted(holder.field(), holder.collection(), holder.id(), reason)));
    }

    private static List<Holder> holdersIn(Edit edit) {
        List<Holder> holders = new ArrayList<>();
        if (edit.op() != Edit.Op.UPDATE
                && edit.body() instanceof Json body
                && body.toString().contains(tideline.files.content.FileReference.HASH_PREFIX)) {
            body.members().forEach((field, value) -> {
                if (tideline.files.content.FileReference.parse(value.toString().getBytes(UTF_8))
                        instanceof tideline.files.content.FileReference(FileId file, String type)) {
                    var reference = new FileReference(file.toString(), file.sizeBytes(), type, file.rootHex());
                    holders.add(new Holder(edit.collection(), edit.id(), field, reference));
                }
            });
        }
        return holders;
    }
}
