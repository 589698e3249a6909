package tideline.server.upgrade;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.Set;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.sync.model.Role;

/**
 * Plays one end of a transcript to a live replica, and fails on anything that the recorded release could not
 * have read. It knows the format by itself, without {@code Codec}, so that a change there cannot hide from it.
 */
final class RecordedPeer {
    private static final String ABOUT_THE_LINK = "HJMCBTGKY#{|}fjklnoqrstuvwx";
    private static final String ABOUT_A_STREAM = "RLAX?VWOS.EDabcdep";
    private static final int LINK_VERSION = 7;
    private static final int BLOCK_FORMAT = 6;
    private static final int CHUNK_FORMAT = 5;

    /** Stands for a {@code Writes} that has blocks in it. */
    static final char BLOCKS = 'w';

    private final Socket socket;
    private final DataInputStream in;
    private final Set<Character> heard = new HashSet<>();

    RecordedPeer(Socket socket) throws IOException {
        this.socket = socket;
        socket.setSoTimeout(60_000);
        in = new DataInputStream(socket.getInputStream());
    }

    /** Plays the handshake and each end's first stream, less the confirmations, whose counts depend on timing. */
    void play(Transcript transcript, Role role) throws IOException {
        for (byte[] frame : transcript.saidBy(role)) {
            boolean isOfLaterStream = ABOUT_A_STREAM.indexOf(frame[0]) >= 0 && frame[1] != 1;
            boolean isConfirmation =
                    (frame[0] == 'A' && frame[2] != 0) || frame[0] == 's' || isIdempotencyRecord(frame);
            if (!isOfLaterStream && !isConfirmation && frame[0] != 'E') {
                await(cueFor((char) frame[0], role));
                socket.getOutputStream().write(new ByteWriter().sized(frame).toBytes());
            }
        }
    }

    /** Reads until the live replica has sent a message of this kind. */
    void await(char kind) throws IOException {
        while (!heard.contains(kind)) {
            hear(readFrame());
        }
    }

    private static boolean isIdempotencyRecord(byte[] frame) {
        return frame[0] == '#' && frame[1] == 'P' && frame[2] == 3;
    }

    /** What a message answers. The train dialled, so its map comes first. */
    private static char cueFor(char kind, Role role) {
        return switch (kind) {
            case 'M' -> role == Role.DEPOT ? 'M' : 'H';
            case 'C' -> 'M';
            case '?', 'b', 'V' -> 'R';
            case 'L' -> '?';
            case 'A' -> 'V';
            case 'W', 'O' -> 'A';
            default -> 'H';
        };
    }

    private void hear(byte[] frame) {
        var fields = new ByteReader(frame);
        char kind = (char) fields.oneByte();
        assertTrue(
                (ABOUT_THE_LINK + ABOUT_A_STREAM).indexOf(kind) >= 0,
                () -> "a refusal, or no message of that version: " + new String(frame, StandardCharsets.ISO_8859_1));
        heard.add(kind);
        switch (kind) {
            case 'H' -> assertEquals(LINK_VERSION, fields.varLong(), "the version in the greeting");
            case 'W' -> hearBlocks(fields);
            case 'S' -> {
                skipNumbers(fields, 2);
                assertEquals(CHUNK_FORMAT, fields.oneByte(), "the format of a chunk");
            }
            default -> {}
        }
    }

    private void hearBlocks(ByteReader fields) {
        skipNumbers(fields, 3);
        for (long length : fields.list(ByteReader::varLong)) {
            assertEquals(BLOCK_FORMAT, fields.raw((int) length)[0], "the format of a block");
            heard.add(BLOCKS);
        }
        fields.expectEnd();
    }

    private static void skipNumbers(ByteReader fields, int count) {
        for (int i = 0; i < count; i++) {
            fields.varLong();
        }
    }

    private byte[] readFrame() throws IOException {
        int length = 0;
        for (int shift = 0, digit = 0x80; digit >= 0x80; shift += 7) {
            digit = in.readUnsignedByte();
            length |= (digit & 0x7f) << shift;
        }
        return in.readNBytes(length);
    }
}
