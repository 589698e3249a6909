package tideline.server.offline;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tideline.base.disk.Disk;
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
import tideline.store.StoreRemains;
import tideline.store.rocks.TableRemains;
import tideline.store.row.RowCursor;

/**
 * The writes that came after one which damage destroyed before any peer had it, or that only a damaged store still has.
 * They can never be applied under their own tags, and making them again could overwrite newer edits, so that is for a
 * person to decide.
 */
public final class UnplacedWrites {
    private static final Logger LOG = LoggerFactory.getLogger(UnplacedWrites.class);

    private final TableRemains present;
    private final List<TableRemains> stores;
    private final CachedCausalContext dealtWith;
    private final CachedCausalContext seen;
    private final JsonGenerator json;

    /** What the replica's own log has and its store has not, as after a crash. */
    private final Map<Key, RecordState> unflushed = new HashMap<>();

    /** What the set-aside logs' writes so far add up to, in records that are also in some store. */
    private final Map<Key, RecordState> printed = new HashMap<>();

    private long lines;
    private long leftOut;

    private UnplacedWrites(
            TableRemains present,
            List<TableRemains> stores,
            CausalContext dealtWith,
            CausalContext seen,
            JsonGenerator json) {
        this.present = present;
        this.stores = stores;
        this.dealtWith = new CachedCausalContext(dealtWith);
        this.seen = new CachedCausalContext(seen);
        this.json = json;
    }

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
        var seen = new CausalContext(lineage, ClockMap.EMPTY);
        logs.forEach(log -> seen.add(log.known()));
        List<Path> paths = logs.stream().allMatch(log -> log.isHeld(held))
                ? List.of()
                : folder.quarantine().stores();
        List<TableRemains> stores = paths.stream().map(TableRemains::new).toList();
        try (var present = new TableRemains(folder.store());
                JsonGenerator json = new JsonFactory()
                        .createGenerator(out)
                        .disable(JsonGenerator.Feature.AUTO_CLOSE_TARGET)
                        .setRootValueSeparator(null)) {
            var printer =
                    new UnplacedWrites(present, stores, new CausalContext(lineage, ClockMap.of(dealtWith)), seen, json);
            ClockMap flushed =
                    StoreRemains.byLabels(TableRemains.tablesIn(folder.store())).writes();
            printer.readUnflushed(new FileDisk(folder.log()), new CausalContext(lineage, flushed));
            for (int i = 0; i < stores.size(); i++) {
                printer.print(stores.get(i), paths.get(i));
            }
            for (SalvagedLog log : logs) {
                printer.print(log, held, new CausalContext(lineage, ClockMap.EMPTY));
            }
            if (printer.leftOut > 0) {
                LOG.warn("{} writes are left out, since later ones have replaced all that they did", printer.leftOut);
            }
            return printer.lines;
        } finally {
            stores.forEach(TableRemains::close);
        }
    }

    private void print(TableRemains store, Path path) throws IOException {
        RowCursor presentRows = present.rows();
        boolean hasPresent = presentRows.next();
        for (RowCursor rows = store.rows(); rows.next(); ) {
            StoredRecord stored = rows.state() instanceof RecordState small ? small.reduced() : rows.state();
            if (!stored.isWithin(dealtWith)) {
                while (hasPresent && presentRows.compareKeyTo(rows) < 0) {
                    hasPresent = presentRows.next();
                }
                StoredRecord now =
                        hasPresent && presentRows.compareKeyTo(rows) == 0 ? presentRows.state() : RecordState.EMPTY;
                print(new SalvagedEdits(seen, rows.key(), withUnflushed(rows.key(), now)).ofStore(stored, dealtWith));
            }
        }
        if (store.gaps() > 0) {
            LOG.warn("{} parts of {} cannot be read, and are left out", store.gaps(), path);
        }
    }

    private void readUnflushed(Disk log, CausalContext flushed) {
        new SalvagedLog(log)
                .unplaced(flushed)
                .flatMap(block -> block.writes().stream())
                .filter(write -> !flushed.covers(write.tag()))
                .forEach(write -> unflushed.merge(write.key(), RecordState.of(write), RecordState::merge));
    }

    private StoredRecord withUnflushed(Key key, StoredRecord stored) {
        return SalvagedEdits.merge(stored, unflushed.getOrDefault(key, RecordState.EMPTY));
    }

    /** @param logged grows with the log, to what each write's author could have seen */
    private void print(SalvagedLog log, CausalContext held, CausalContext logged) throws IOException {
        for (var segments = log.lastSegments(1, before -> !held.covers(before)).iterator(); segments.hasNext(); ) {
            SalvagedLog.Remains segment = segments.next();
            logged.add(log.checkpointOf(segment.segment()));
            for (Block block : segment.blocks()) {
                for (Write write : held.covers(block.ranges()) ? List.<Write>of() : block.writes()) {
                    logged.add(write.tag());
                    if (!held.covers(write.tag())) {
                        print(write, new CachedCausalContext(logged));
                    }
                }
                logged.add(block.ranges());
            }
        }
    }

    private void print(Write write, CachedCausalContext seenByWrite) throws IOException {
        Key key = write.key();
        StoredRecord live = withUnflushed(key, present.find(key));
        StoredRecord now = SalvagedEdits.merge(live, printed.getOrDefault(key, RecordState.EMPTY));
        for (TableRemains store : stores) {
            now = SalvagedEdits.merge(now, SalvagedEdits.lacking(store.find(key), dealtWith));
        }
        List<Edit> edits = new SalvagedEdits(seenByWrite, key, live).ofWrite(write, now);
        leftOut += edits.isEmpty() ? 1 : 0;
        print(edits);
        if (now.sizeBytes() > 0) {
            printed.merge(key, RecordState.of(write), RecordState::merge);
        }
    }

    private void print(List<Edit> edits) throws IOException {
        for (Edit edit : edits) {
            print(edit.op(), edit.key(), edit.merge(), edit.fields());
        }
    }

    private void print(Op op, Key key, Merge merge, List<Field> fields) throws IOException {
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
        lines++;
    }
}
