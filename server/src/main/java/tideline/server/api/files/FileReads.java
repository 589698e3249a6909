package tideline.server.api.files;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.files.content.FileId;
import tideline.files.content.FileReference;
import tideline.files.link.FileReply;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merged;
import tideline.record.entry.StoredRecord;
import tideline.record.origin.FieldTags;
import tideline.server.api.call.BlockingFiles;
import tideline.server.api.call.Call;
import tideline.server.api.json.InputChecks;
import tideline.server.api.json.StateHeader;
import tideline.server.api.records.RecordReads;
import tideline.server.http.Problem;
import tideline.server.http.ReadConditions;
import tideline.server.http.Request;
import tideline.server.http.Response;
import tideline.sync.model.ReplicaState;

/** The call that sends a file's bytes, a checked chunk at a time, from this disk or through it from a peer. */
public record FileReads(BlockingFiles files, RecordReads reads, Lineage lineage) {
    /** How long an answer that has begun waits for its next chunk, unless the call's timeout is longer. */
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    private record Found(FileReference reference, @Nullable String writer) {
        FileId id() {
            return reference.id();
        }
    }

    public Response get(Call call) throws IOException {
        Request request = call.request();
        Key key = call.readableKey();
        String field = call.fieldInPath();
        Tag tag = call.parameter("tag") instanceof String text ? InputChecks.tag(text) : null;
        long deadlineNanos = System.nanoTime() + call.timeout().toNanos();
        ReplicaState state = reads.awaitCondition(call);
        Found file = reads.inRecord(key, state, call, (stored, record) -> find(stored, record, field, tag, state));
        FileId id = file.id();

        String entityTag = "\"" + id + "\"";
        if (ReadConditions.unmet(request, entityTag) instanceof Problem unmet) {
            throw unmet;
        }
        boolean isSameFile = Objects.requireNonNullElse(request.header("If-Range"), entityTag)
                .equals(entityTag);
        ByteRange part = isSameFile ? ByteRange.parse(request.header("Range"), id.sizeBytes()) : null;
        ByteRange range = Objects.requireNonNullElse(part, new ByteRange(0, id.sizeBytes()));

        boolean hasBody = range.until() > 0 && !request.method().equals("HEAD");
        // Even an answer with no body says whether the file can be had.
        byte[] first = hasBody
                ? read(file, id.chunkAt(range.from()), id.chunkAt(range.until() - 1), deadlineNanos, call)
                : read(file, FileId.HASH_LIST, FileId.HASH_LIST, deadlineNanos, call);

        Response response = MediaTypes.serve(
                        part == null ? 200 : 206, file.reference().type(), out -> send(file, range, first, call, out))
                .header("Content-Length", Long.toString(range.until() - range.from()))
                .header("ETag", entityTag)
                .header("Accept-Ranges", "bytes")
                .header("Cache-Control", "private, no-cache");
        return StateHeader.stamp(
                part == null ? response : response.header("Content-Range", part.contentRange(id.sizeBytes())), state);
    }

    private Found find(StoredRecord stored, Merged record, String name, @Nullable Tag tag, ReplicaState state) {
        Field value = record.conflicts().stream()
                .filter(conflict ->
                        conflict.field().name().equals(name) && conflict.tag().equals(tag))
                .map(Merged.Conflict::field)
                .findFirst()
                .or(() -> record.body().stream()
                        .filter(field -> field.name().equals(name))
                        .findFirst())
                .orElseThrow(() -> reads.absence(state, "The record has no field " + Problem.quote(name) + "."));
        List<Tag> tags = FieldTags.of(value, stored);
        if (tag != null && !tags.contains(tag)) {
            throw reads.absence(state, "No value of the field " + Problem.quote(name) + " has that tag.");
        }
        if (value.json() instanceof byte[] json && FileReference.parse(json) instanceof FileReference reference) {
            return new Found(reference, lineage.writerOf((tag == null ? tags.getFirst() : tag).clock()));
        }
        throw reads.absence(
                state,
                "The field " + Problem.quote(name)
                        + " is no reference to a file. A reference has $file, bytes and root, as an upload gave them.");
    }

    private void send(Found file, ByteRange range, byte[] first, Call call, OutputStream out) throws IOException {
        FileId id = file.id();
        for (long at = range.from(); at < range.until(); ) {
            int chunk = id.chunkAt(at);
            byte[] bytes = at == range.from()
                    ? first
                    : read(file, chunk, id.chunkAt(range.until() - 1), laterDeadline(call), call);
            long end = Math.min(range.until(), id.offsetOf(chunk) + bytes.length);
            out.write(bytes, (int) (at - id.offsetOf(chunk)), (int) (end - at));
            out.flush();
            at = end;
        }
    }

    private byte[] read(Found file, int chunk, int lastChunk, long deadlineNanos, Call call) throws IOException {
        FileReply reply = files.read(
                file.id(),
                chunk,
                lastChunk,
                file.writer(),
                deadlineNanos,
                () -> call.request().clientHasGone() || call.authorisation().isWithdrawn());
        call.authorisation().require();
        return switch (reply.outcome()) {
            case HELD -> reply.bytes();
            case GONE ->
                throw new Problem(
                        410,
                        "No member of the fleet has this file. Either nothing referred to it for longer than --file-grace, or"
                                + " its last copy was lost with a disk. Upload it again.");
            default ->
                throw Problem.unavailable(
                        "No replica that has this file is in reach, or its author has yet to send it. Try again, or give a longer timeout.");
        };
    }

    private static long laterDeadline(Call call) {
        return System.nanoTime() + Math.max(PATIENCE.toNanos(), call.timeout().toNanos());
    }
}
