package tideline.server.offline;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.io.Writer;
import java.util.Locale;
import tideline.base.disk.FileDisk;
import tideline.clock.CausalContext;
import tideline.clock.Lineage;
import tideline.log.LogInspection;
import tideline.log.SalvagedLog;
import tideline.record.Field;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.server.DataFolder;

/**
 * The writes that came after one which damage destroyed before any peer had it. They can never be applied under their
 * own tags, and making them again could overwrite newer edits, so that is for a person to decide.
 */
public final class UnplacedWrites {
    private UnplacedWrites() {}

    /** Prints them in order as the lines of a batch, and returns how many there are. */
    public static long print(DataFolder folder, Writer out) throws IOException {
        var lineage = new Lineage();
        var held = new CausalContext(
                lineage,
                LogInspection.extentOf(new FileDisk(folder.log()), lineage).newest());
        long count = 0;
        try (JsonGenerator json = new JsonFactory().createGenerator(out).setRootValueSeparator(null)) {
            for (SalvagedLog log : folder.quarantine().logs()) {
                for (var blocks = log.unplaced(held).iterator(); blocks.hasNext(); ) {
                    count += print(blocks.next(), held, json);
                }
            }
        }
        return count;
    }

    private static long print(Block block, CausalContext held, JsonGenerator json) throws IOException {
        for (Write write : block.writes()) {
            if (!held.covers(write.tag())) {
                print(write, json);
            }
        }
        return block.writeCount() - held.overlap(block.ranges());
    }

    private static void print(Write write, JsonGenerator json) throws IOException {
        json.writeStartObject();
        json.writeStringField("op", write.op().name().toLowerCase(Locale.ROOT));
        json.writeStringField("collection", write.key().collection());
        json.writeStringField("id", write.key().id());
        json.writeStringField("merge", write.merge().name().toLowerCase(Locale.ROOT));
        if (write.op() != Op.DELETE) {
            json.writeObjectFieldStart("body");
            for (Field field : write.fields()) {
                json.writeFieldName(field.name());
                json.writeRawValue(field.json() == null ? "null" : new String(field.json(), UTF_8));
            }
            json.writeEndObject();
        }
        json.writeEndObject();
        json.writeRaw('\n');
    }
}
