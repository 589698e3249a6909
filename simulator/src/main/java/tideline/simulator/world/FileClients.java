package tideline.simulator.world;

import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tideline.base.disk.DiskFullException;
import tideline.files.catalog.FileCatalog;
import tideline.files.content.FileDraft;
import tideline.files.content.FileId;
import tideline.files.content.FileReference;
import tideline.files.link.FileReply.Outcome;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.model.Violation;
import tideline.sync.model.WriteOutcome;

/** Uploads and reads files by the steps that a server takes, and checks every byte that it is given. */
public final class FileClients {
    public static final String FIELD = "photo";

    private final FileAudit audit;
    private final Map<FileId, byte[]> contents = new HashMap<>();
    private long drafts;

    FileClients(Fleet fleet) {
        audit = new FileAudit(fleet);
    }

    public FileAudit audit() {
        return audit;
    }

    public static Edit attach(Key key, FileId id) {
        var reference = Field.of(FIELD, new FileReference(id, "image/jpeg").toJson());
        return new Edit(Op.PATCH, Merge.KEEP, key, List.of(reference), List.of());
    }

    /** @param then is given nothing if the upload is refused, and is never called if the process dies */
    public void upload(Machine machine, Key key, byte[] bytes, Consumer<Optional<FileId>> then) {
        machine.loop().run(() -> {
            var draft = new FileDraft(machine.fileFolder().top(), drafts++);
            FileId id;
            try {
                draft.append(bytes);
                id = draft.finish();
            } catch (DiskFullException | UncheckedIOException _) {
                draft.close();
                then.accept(Optional.empty());
                return;
            }
            contents.put(id, bytes);
            machine.files().catalog().install(draft.name(), id, isInstalled -> {
                draft.close();
                if (isInstalled) {
                    saveReference(machine, key, id, then);
                } else {
                    then.accept(Optional.empty());
                }
            });
        });
    }

    /** Reads until the end, or the first chunk that cannot be had for now. */
    public void read(Machine machine, FileId id, @Nullable String writer, Consumer<Outcome> then) {
        machine.loop().run(() -> readFrom(machine, id, FileId.HASH_LIST, writer, then));
    }

    private void saveReference(Machine machine, Key key, FileId id, Consumer<Optional<FileId>> then) {
        FileCatalog catalog = machine.files().catalog();
        machine.replica().write(List.of(attach(key, id)), outcome -> {
            boolean isSaved = outcome instanceof WriteOutcome.Saved;
            catalog.endUpload(id, isSaved);
            if (isSaved) {
                audit.noteConfirmed(id);
            }
            then.accept(Optional.of(id).filter(_ -> isSaved));
        });
    }

    private void readFrom(Machine machine, FileId id, int chunk, @Nullable String writer, Consumer<Outcome> then) {
        machine.files().fetcher().read(id, chunk, id.lastChunk(), writer, reply -> {
            if (reply.outcome() == Outcome.HELD && chunk != FileId.HASH_LIST) {
                int from = (int) id.offsetOf(chunk);
                byte[] uploaded =
                        Arrays.copyOfRange(Objects.requireNonNull(contents.get(id)), from, from + id.lengthOf(chunk));
                Violation.unless(Arrays.equals(uploaded, reply.bytes()), "chunk %d of %s is wrong", chunk, id);
            }
            if (reply.outcome() == Outcome.HELD && chunk < id.lastChunk()) {
                readFrom(machine, id, chunk + 1, writer, then);
            } else {
                then.accept(reply.outcome());
            }
        });
    }
}
