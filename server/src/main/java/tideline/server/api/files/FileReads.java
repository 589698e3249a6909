package tideline.server.api.files;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.files.content.FileId;
import tideline.files.content.FileReference;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merged;
import tideline.record.entry.StoredRecord;
import tideline.record.origin.FieldTags;
import tideline.server.api.call.BlockingFiles;
import tideline.server.api.call.Call;
import tideline.server.api.json.FileBytesHeader;
import tideline.server.api.json.InputChecks;
import tideline.server.api.json.StateHeader;
import tideline.server.api.records.RecordReads;
import tideline.server.http.Problem;
import tideline.server.http.ReadConditions;
import tideline.server.http.Request;
import tideline.server.http.Response;
import tideline.server.http.SpoolSpace;
import tideline.sync.model.ReplicaState;

/** The call that sends a file's bytes, a checked chunk at a time, from this disk or through it from a peer. */
public final class FileReads {
    private record Found(FileReference reference, @Nullable String writer) {}

    private final FileDownload.Tools tools;
    private final RecordReads reads;
    private final Lineage lineage;

    public FileReads(BlockingFiles files, SpoolSpace spools, RecordReads reads, Lineage lineage) {
        this.tools = new FileDownload.Tools(files, spools);
        this.reads = reads;
        this.lineage = lineage;
    }

    public Response get(Call call) throws IOException {
        Request request = call.request();
        Key key = call.readableKey();
        String field = call.fieldInPath();
        Tag tag = call.parameter("tag") instanceof String text ? InputChecks.tag(text) : null;
        long deadlineNanos = System.nanoTime() + call.timeout().toNanos();
        ReplicaState state = reads.awaitCondition(call);
        Found file = reads.inRecord(key, state, call, (stored, record) -> find(stored, record, field, tag, state));
        FileId id = file.reference().id();

        String entityTag = "\"" + id + "\"";
        if (ReadConditions.unmet(request, entityTag) instanceof Problem unmet) {
            throw unmet;
        }
        boolean isSameFile = Objects.requireNonNullElse(request.header("If-Range"), entityTag)
                .equals(entityTag);
        ByteRange part = isSameFile ? ByteRange.parse(request.header("Range"), id.sizeBytes()) : null;
        ByteRange range = Objects.requireNonNullElse(part, new ByteRange(0, id.sizeBytes()));

        var download = new FileDownload(tools, id, file.writer(), call);
        if (range.until() == 0 || request.method().equals("HEAD")) {
            download.requireInReach(deadlineNanos);
        }
        Response response = MediaTypes.serve(
                        part == null ? 200 : 206,
                        file.reference().type(),
                        out -> download.send(range, deadlineNanos, out))
                .header("Content-Length", Long.toString(range.until() - range.from()))
                .header(FileBytesHeader.NAME, Long.toString(range.until() - range.from()))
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
}
