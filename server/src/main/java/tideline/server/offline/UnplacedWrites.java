package tideline.server.offline;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tideline.base.disk.FileDisk;
import tideline.clock.CachedCausalContext;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.log.LogInspection;
import tideline.log.SalvagedLog;
import tideline.query.index.IndexDefinition;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.entry.StoredRecord;
import tideline.record.merge.RecordState;
import tideline.server.DataFolder;
import tideline.server.api.json.RecordWriter;
import tideline.store.rocks.TableRemains;
import tideline.store.row.RowCursor;

/**
 * The writes that came after one which damage destroyed before any peer had it, or that only a damaged store still has.
 * They can never be applied under their own tags, and making them again could overwrite newer edits, so that is for a
 * person to decide.
 */
public final class UnplacedWrites {
    private static final Logger LOG = LoggerFactory.getLogger(UnplacedWrites.class);

    private UnplacedWrites() {}

    /** Prints them as the lines of a batch, and returns how many there are. The logs' come last, in their order. It flushes, and does not close. */
    public static long print(DataFolder folder, Writer out) throws IOException {
        var lineage = new Lineage();
        ClockMap newest =
                LogInspection.extentOf(new FileDisk(folder.log()), lineage).newest();
        var held = new CausalContext(lineage, newest);
        List<SalvagedLog> logs = new ArrayList<>(folder.quarantine().logs());
        List<Tag> dealtWith = new ArrayList<>(newest.heads());
        logs.stream()
                .filter(SalvagedLog::wasGivenUp)
                .forEach(log -> dealtWith.addAll(log.known().heads()));
        if (logs.removeIf(SalvagedLog::wasGivenUp)) {
            LOG.warn(
                    "writes that were printed and given up before are left out; to have them too, delete salvage/*/given-up");
        }
        long count = 0;
        try (JsonGenerator json = new JsonFactory()
                .createGenerator(out)
                .disable(JsonGenerator.Feature.AUTO_CLOSE_TARGET)
                .setRootValueSeparator(null)) {
            if (!logs.stream().allMatch(log -> log.isHeld(held))) {
                for (Path store : folder.quarantine().stores()) {
                    count += print(store, folder.store(), new CausalContext(lineage, ClockMap.of(dealtWith)), json);
                }
            }
            for (SalvagedLog log : logs) {
                for (var blocks = log.unplaced(held).iterator(); blocks.hasNext(); ) {
                    count += print(blocks.next(), held, json);
                }
            }
        }
        return count;
    }

    private static long print(Path store, Path presentStore, CausalContext held, JsonGenerator json)
            throws IOException {
        long count = 0;
        var cached = new CachedCausalContext(held);
        try (var remains = new TableRemains(store);
                var present = new TableRemains(presentStore)) {
            RowCursor presentRows = present.rows();
            boolean hasPresent = presentRows.next();
            for (RowCursor rows = remains.rows(); rows.next(); ) {
                StoredRecord stored = rows.state() instanceof RecordState small ? small.reduced() : rows.state();
                if (!stored.isWithin(cached)) {
                    while (hasPresent && presentRows.compareKeyTo(rows) < 0) {
                        hasPresent = presentRows.next();
                    }
                    StoredRecord now =
                            hasPresent && presentRows.compareKeyTo(rows) == 0 ? presentRows.state() : RecordState.EMPTY;
                    for (Edit edit : SalvagedEdits.beyond(cached, rows.key(), stored, now)) {
                        print(edit.op(), edit.key(), edit.merge(), edit.fields(), json);
                        count++;
                    }
                }
            }
            if (remains.gaps() > 0) {
                LOG.warn("{} parts of {} cannot be read, and are left out", remains.gaps(), store);
            }
        }
        return count;
    }

    private static long print(Block block, CausalContext held, JsonGenerator json) throws IOException {
        for (Write write : block.writes()) {
            if (!held.covers(write.tag())) {
                print(write.op(), write.key(), write.merge(), write.fields(), json);
            }
        }
        return block.writeCount() - held.overlap(block.ranges());
    }

    private static void print(Op op, Key key, Merge merge, List<Field> fields, JsonGenerator json) throws IOException {
        boolean isIndex = key.collection().equals(IndexDefinition.COLLECTION);
        if (isIndex && op == Op.DELETE) {
            LOG.warn("the index {} had been dropped, which an import cannot do", key.id());
            return;
        }
        json.writeStartObject();
        json.writeStringField("op", (isIndex ? Op.PUT : op).name().toLowerCase(Locale.ROOT));
        json.writeStringField("collection", key.collection());
        json.writeStringField("id", key.id());
        json.writeStringField("merge", merge.name().toLowerCase(Locale.ROOT));
        if (op != Op.DELETE) {
            json.writeObjectFieldStart("body");
            for (Field field : fields) {
                json.writeFieldName(field.name());
                json.writeRawValue(field.json() == null ? "null" : new String(field.json(), UTF_8));
            }
            json.writeEndObject();
            RecordWriter.writeNulls(json, isIndex ? Op.PUT : op, fields);
        }
        json.writeEndObject();
        json.writeRaw('\n');
    }
}
