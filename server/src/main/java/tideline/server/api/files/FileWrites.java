package tideline.server.api.files;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.Limit;
import tideline.base.budget.LimitExceededException;
import tideline.clock.Tag;
import tideline.files.content.FileDraft;
import tideline.files.content.FileHasher;
import tideline.files.content.FileId;
import tideline.files.content.FileReference;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Precondition;
import tideline.server.api.call.BlockingFiles;
import tideline.server.api.call.BlockingReplica;
import tideline.server.api.call.Call;
import tideline.server.api.call.FeatureGate;
import tideline.server.api.json.InputChecks;
import tideline.server.api.json.JsonOutput;
import tideline.server.api.records.BodyParser;
import tideline.server.api.records.RecordReads;
import tideline.server.api.records.RecordWrites;
import tideline.server.http.Problem;
import tideline.server.http.Quota;
import tideline.server.http.Request;
import tideline.server.http.Response;
import tideline.sync.host.FeatureLevel;
import tideline.sync.model.ReplicaState;

/** The call that streams a file to the disk, and saves its reference once the bytes are durable. */
public final class FileWrites {
    private static final String TOO_LARGE = "A file may be 4 GiB at most. Split it over several fields.";

    /** Other uploads are filling the disk too, and some do not say their length. */
    private static final long ROOM_STEP_BYTES = 1 << 20;

    private final BlockingReplica replica;
    private final BlockingFiles files;
    private final RecordReads reads;
    private final RecordWrites writes;
    private final FeatureGate level;
    private final Quota underWay = new Quota(Limit.UPLOADS);

    public FileWrites(BlockingReplica replica, BlockingFiles files, RecordReads reads, RecordWrites writes) {
        this.reads = reads;
        this.replica = replica;
        this.files = files;
        this.writes = writes;
        level = new FeatureGate(replica, FeatureLevel.FILES, "Files");
    }

    public Response put(Call call) throws IOException {
        Request request = call.request();
        Key key = call.writableKey();
        String field = call.fieldInPath();
        BodyParser.requirePlain(Op.PATCH, List.of(Field.of(field, "{}")));
        Merge merge = InputChecks.merge(call.parameter("merge"));
        List<Tag> resolves = call.resolves();
        Precondition precondition = call.precondition();
        Duration peerTimeout = RecordWrites.peerTimeout(call);
        String type = MediaTypes.ofUpload(request.header("Content-Type"));
        if (request.header("Content-Length") == null && request.header("Transfer-Encoding") == null) {
            // HTTP takes that for an empty body, which would replace the file.
            throw Problem.badRequest(
                    "Nothing was saved, because the upload has neither a Content-Length nor a chunked body.");
        }
        // A new disk has yet to hear of the level. In a mixed fleet its file merely stays unsent for longer.
        if (replica.state() != ReplicaState.RESTORING) {
            level.require();
        }
        if (precondition instanceof Precondition.Unchanged(var etags)
                && etags.stream().allMatch(etag -> etag.contains(FileReference.HASH_PREFIX))) {
            return putBack(key, field, etags, peerTimeout, call);
        }
        Function<String, Edit> setting = value -> InputChecks.replacing(
                new Edit(Op.PATCH, merge, key, List.of(Field.of(field, value)), resolves, precondition),
                call.replaces());
        writes.refuseEarly(setting.apply("{}"), call);

        long declaredBytes = request.declaredBytes(FileId.MAX_BYTES, TOO_LARGE);
        // A copy of a saved upload needs no room, but only its bytes show that it is one.
        boolean isOnlyHashed = declaredBytes > 0 && writes.mayBeCopy(call) && !files.makeRoom(declaredBytes);
        FileId id;
        request.join(underWay);
        try {
            id = isOnlyHashed ? hash(request, declaredBytes) : receive(request, declaredBytes);
        } finally {
            request.release(underWay.places());
        }
        String reference = new FileReference(id, type).toJson();
        Edit edit = setting.apply(reference);
        Tag tag = isOnlyHashed ? writes.findUpload(edit, call, noRoom()) : save(edit, id, call);
        return answer(peerTimeout == null || awaitOnPeer(tag, id, peerTimeout, request), tag, reference);
    }

    /**
     * An upload on the condition of a file's own ETag brings back that file's bytes, and makes no write. So it cannot undo a
     * later change, and it works in an append-only collection.
     */
    private Response putBack(Key key, String field, Set<String> etags, @Nullable Duration peerTimeout, Call call)
            throws IOException {
        Request request = call.request();
        call.scope().require(key);
        Referred referred = referredIn(key, field, call);
        if (referred == null
                || etags.stream()
                        .noneMatch(etag -> etag.contains(referred.file().id().toString()))) {
            throw notThatFile();
        }
        FileId id;
        request.join(underWay);
        try {
            id = receive(request, request.declaredBytes(FileId.MAX_BYTES, TOO_LARGE));
        } finally {
            request.release(underWay.places());
        }
        boolean isKept =
                id.equals(referred.file().id()) && !call.authorisation().isWithdrawn();
        files.endUpload(id, isKept);
        if (!isKept) {
            call.authorisation().require();
            throw notThatFile();
        }
        boolean isDone = peerTimeout == null
                || files.awaitOnPeer(
                        id,
                        System.nanoTime() + peerTimeout.toNanos(),
                        () -> request.clientHasGone() || request.isConnectionWanted());
        return answer(isDone, referred.tag(), referred.file().toJson());
    }

    private record Referred(FileReference file, Tag tag) {}

    private @Nullable Referred referredIn(Key key, String field, Call call) throws IOException {
        try {
            return reads.inRecord(
                            key,
                            replica.state(),
                            call,
                            (_, record) -> record.body().stream()
                                    .filter(value -> value.name().equals(field))
                                    .map(value -> FileReference.parse(Objects.requireNonNull(value.json())))
                                    .filter(Objects::nonNull)
                                    .map(file -> new Referred(file, record.tag()))
                                    .findAny())
                    .orElse(null);
        } catch (Problem problem) {
            if (problem.status() == 404) {
                return null;
            }
            throw problem;
        }
    }

    private static Problem notThatFile() {
        return new Problem(
                412,
                "Nothing was saved, because If-Match has a file's ETag, and the field or these bytes are not that file."
                        + " An upload that replaces a file takes the ETag of the record.");
    }

    private Response answer(boolean isDone, Tag tag, String reference) {
        return JsonOutput.object(isDone ? 200 : 202, json -> {
            json.writeStringField("tag", replica.storage().lineage().format(tag));
            json.writeFieldName("file");
            json.writeRawValue(reference);
        });
    }

    private static FileId hash(Request request, long declaredBytes) throws IOException {
        var hasher = new FileHasher(declaredBytes);
        while (request.nextPiece(FileId.MAX_BYTES - hasher.sizeBytes(), TOO_LARGE) instanceof byte[] piece) {
            hasher.append(piece);
        }
        return hasher.finish();
    }

    private FileId receive(Request request, long declaredBytes) throws IOException {
        requireRoom(declaredBytes);
        try (FileDraft draft = files.newDraft()) {
            long checkedBytes = 0;
            while (request.nextPiece(FileId.MAX_BYTES - draft.sizeBytes(), TOO_LARGE) instanceof byte[] piece) {
                draft.append(piece);
                if (draft.sizeBytes() - checkedBytes >= ROOM_STEP_BYTES) {
                    checkedBytes = draft.sizeBytes();
                    requireRoom(declaredBytes == 0 ? ROOM_STEP_BYTES : declaredBytes - checkedBytes);
                }
            }
            FileId id = draft.finish();
            if (!files.install(draft, id)) {
                throw Problem.unavailable("Nothing was saved, because the disk has failed or is full.");
            }
            return id;
        } catch (UncheckedIOException failure) {
            throw Problem.unavailable("Nothing was saved, because the disk has failed: " + failure.getMessage());
        }
    }

    private void requireRoom(long bytes) throws IOException {
        if (!files.makeRoom(bytes)) {
            throw noRoom();
        }
    }

    private static Problem noRoom() {
        return new Problem(
                507,
                "This replica has no room for the file, and nothing was saved. Free some space, and send it again.");
    }

    private Tag save(Edit edit, FileId id, Call call) throws IOException {
        boolean mayBeSaved = true;
        try {
            return writes.saveUpload(edit, call);
        } catch (Problem | LimitExceededException refusal) {
            mayBeSaved = false;
            throw refusal;
        } finally {
            files.endUpload(id, mayBeSaved);
        }
    }

    private boolean awaitOnPeer(Tag tag, FileId id, Duration timeout, Request request) throws IOException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        BooleanSupplier givesUp = () -> request.clientHasGone() || request.isConnectionWanted();
        return replica.awaitOnPeer(tag, timeout, request) && files.awaitOnPeer(id, deadlineNanos, givesUp);
    }
}
