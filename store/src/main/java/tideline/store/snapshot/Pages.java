package tideline.store.snapshot;

import tideline.clock.ByteReader;
import tideline.clock.ByteWriter;
import tideline.store.run.Cursor;
import tideline.store.run.Rows;
import tideline.store.run.Run;

/** The payload of a chunk of rows: each key and state as it is stored, under zstd. */
final class Pages {
    private Pages() {}

    static byte[] encode(Run page) {
        ByteWriter out = new ByteWriter((int) page.sizeBytes());
        for (Cursor row = page.cursor(); row.next(); ) {
            out.varLong(row.keySize()).varLong(row.stateSize()).raw(row.bytes(), row.keyFrom(), row.rowSize());
        }
        return Chunk.pack(out);
    }

    /** The rows are as yet unchecked. */
    static Run decode(byte[] payload) {
        byte[] raw = Chunk.unpack(payload);
        Rows rows = new Rows(0, raw.length);
        for (ByteReader in = new ByteReader(raw); in.remaining() > 0; ) {
            int keySize = in.count(1);
            int stateSize = in.count(1);
            rows.startKey().raw(raw, in.skip(keySize), keySize);
            rows.startState().raw(raw, in.skip(stateSize), stateSize);
        }
        return rows.toRun();
    }
}
