package tideline.server.api.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.HexFormat;
import tideline.base.bytes.Checksums;
import tideline.clock.Lineage;
import tideline.files.content.FileReference;
import tideline.record.EntityTag;
import tideline.record.Key;
import tideline.record.Merged;
import tideline.record.column.ValueSyntax;
import tideline.record.entry.StoredRecord;
import tideline.record.origin.StandingValues;
import tideline.record.origin.StandingValues.Value;
import tideline.record.update.EditReceipt;
import tideline.record.update.PartName;
import tideline.server.api.call.BlockingFiles;
import tideline.server.api.call.BlockingReplica;
import tideline.server.api.call.Call;
import tideline.server.api.call.ReadScheduler;
import tideline.server.api.call.ReadScheduler.Reading;
import tideline.server.api.json.JsonOutput;
import tideline.server.api.json.RecordWriter;
import tideline.server.api.json.StateHeader;
import tideline.server.http.Response;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.Role;

/**
 * For a client that may send one edit through several replicas. It reads which of its edits a record has, and which write
 * each value is from.
 */
public record ValueCalls(
        BlockingReplica replica, Role role, BlockingFiles files, RecordReads reads, ReadScheduler scheduler) {

    private static final int ID_BYTES = 12;

    public Response list(Call call) throws IOException {
        Key key = call.readableKey();
        String client = ClientReceipts.clientOf(call);
        ReplicaState state = reads.awaitRestored(call);
        Reading reading = Reading.ofView((view, out) -> {
            StoredRecord stored = RecordReads.findHeld(key, view);
            JsonOutput.writeObject(out, json -> {
                if (stored.visible(key) instanceof Merged record) {
                    json.writeStringField("etag", EntityTag.of(record));
                    json.writeFieldName("record");
                    new RecordWriter(json, lineage()).write(record);
                }
                json.writeArrayFieldStart("receipts");
                for (var all = StandingValues.receiptsOf(stored); all.next() instanceof Value cell; ) {
                    writeReceipt(cell, client, json);
                }
                json.writeEndArray();
                json.writeArrayFieldStart("values");
                for (var all = StandingValues.of(stored); all.next() instanceof Value cell; ) {
                    writeValue(cell, json);
                }
                json.writeEndArray();
            });
        });
        return StateHeader.stamp(
                Response.of(200, JsonOutput.JSON_TYPE, out -> scheduler.run(reading, call.request(), out)), state);
    }

    private void writeReceipt(Value cell, String client, JsonGenerator json) throws IOException {
        if (cell.part() instanceof PartName part && part.id().equals(client)) {
            EditReceipt receipt = EditReceipt.of(part, cell.json());
            json.writeStartObject();
            json.writeNumberField("sequence", receipt.sequence());
            json.writeStringField("tag", lineage().format(cell.tag()));
            json.writeBooleanField("original", receipt.isOriginal());
            json.writeBooleanField("at_depot", role == Role.DEPOT || replica.isAtDepot(cell.tag()));
            json.writeEndObject();
        }
    }

    private void writeValue(Value cell, JsonGenerator json) throws IOException {
        json.writeStartObject();
        json.writeStringField("id", idOf(cell));
        json.writeStringField("tag", lineage().format(cell.tag()));
        if (!(cell.part() instanceof PartName part)) {
            byte[] value = cell.json();
            json.writeStringField("field", cell.name());
            json.writeFieldName("value");
            json.writeRawValue(new String(value, UTF_8));
            if (FileReference.parse(value) instanceof FileReference file && files.isStored(file.id())) {
                json.writeStringField("bytes_at", role == Role.DEPOT || files.isOnPeer(file.id()) ? "depot" : "train");
            }
        } else if (part.kind() == PartName.Kind.ELEMENT) {
            json.writeStringField("field", part.field());
            byte[] element = part.id().getBytes(UTF_8);
            if (ValueSyntax.isJson(element, 0, element.length)) {
                json.writeFieldName("element");
                json.writeRawValue(part.id());
            }
        }
        json.writeEndObject();
    }

    /** The same for twins. */
    private static String idOf(Value cell) {
        byte[] text = (cell.identity() + ":" + cell.name()).getBytes(UTF_8);
        return HexFormat.of().formatHex(Checksums.sha256().digest(text), 0, ID_BYTES);
    }

    private Lineage lineage() {
        return replica.storage().lineage();
    }
}
