package tideline.server.offline;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tideline.base.disk.FileDisk;
import tideline.clock.CachedCausalContext;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.merge.RecordState;
import tideline.server.DataFolder;
import tideline.sync.grant.ForbiddenWrites;

/** Prints the writes that a narrowed grant caught unsent, as lines that can be imported on a replica that may make them. */
public final class ForbiddenWritesPrinter {
    private static final Logger LOG = LoggerFactory.getLogger(ForbiddenWritesPrinter.class);

    private ForbiddenWritesPrinter() {}

    /** Returns how many lines there are. */
    public static long print(DataFolder folder, Writer out) throws IOException {
        if (!Files.isDirectory(folder.outbox())) {
            return 0;
        }
        var lineage = new Lineage();
        Map<Key, RecordState> records = new TreeMap<>(Key.ORDER);
        for (Write write : ForbiddenWrites.allIn(new FileDisk(folder.outbox()), lineage)) {
            records.merge(write.key(), RecordState.of(write), RecordState::merge);
            if (write.op() == Op.DELETE && write.merge() == Merge.KEEP) {
                LOG.warn(
                        "the delete of {}/{} may not have seen the record; check it after importing",
                        write.key().collection(),
                        write.key().id());
            }
        }
        var printer = new SalvagePrinter(folder.name(), lineage, out);
        var nothing = new CachedCausalContext(new CausalContext(lineage, ClockMap.EMPTY));
        for (var record : records.entrySet()) {
            printer.add(
                    new SalvagedEdits(record.getKey(), record.getValue(), RecordState.EMPTY, List.of(), nothing).all());
        }
        if (!records.isEmpty()) {
            LOG.warn(
                    "some of these writes were outside this replica's grant; once they are dealt with, delete outbox/outside-grant-*");
        }
        return printer.flush();
    }
}
