package tideline.server.api.mirror;

import java.io.IOException;
import java.io.OutputStream;
import tideline.clock.ClockMap;
import tideline.record.range.RangeSet;
import tideline.server.api.json.JsonOutput;

/**
 * Writes one stream's checkpoints. With 2,400 writers a checkpoint is as large as a second of a tablet's records, so a client
 * may ask to be sent only the part that differs from the last.
 */
final class CheckpointWriter {
    /** The changes from the base grow, slowly, so it is renewed after this many checkpoints. */
    private static final int USES_OF_A_BASE = 200;

    private final RangeSet ranges;
    private final long scope;
    private final boolean abbreviates;
    private ClockMap base = ClockMap.EMPTY;
    private int usesLeft;

    CheckpointWriter(RangeSet ranges, boolean abbreviates) {
        this.ranges = ranges;
        this.scope = SyncCheckpoint.scopeOf(ranges);
        this.abbreviates = abbreviates;
    }

    void write(Moment moment, OutputStream out) throws IOException {
        int kept = 0;
        if (usesLeft > 0) {
            usesLeft--;
            kept = SyncCheckpoint.sharedChars(base);
        } else if (abbreviates) {
            base = moment.map();
            usesLeft = USES_OF_A_BASE;
        }
        byte[] text = new SyncCheckpoint(
                        scope, moment.map(), moment.issuer(), moment.hashes().fingerprints(ranges))
                .text(base);
        writeLine(text, kept, moment, out);
        out.flush();
    }

    private static void writeLine(byte[] text, int kept, Moment moment, OutputStream out) throws IOException {
        JsonOutput.writeObject(out, json -> {
            json.writeFieldName("checkpoint");
            json.writeRawUTF8String(text, kept, text.length - kept);
            if (kept > 0) {
                json.writeNumberField("keep", kept);
            }
            json.writeStringField("state", moment.state().toString());
            json.writeNumberField("at_millis", moment.wallMillis());
        });
    }
}
