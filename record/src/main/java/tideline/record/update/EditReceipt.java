package tideline.record.update;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.regex.Pattern;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.Checksums;
import tideline.record.Field;
import tideline.record.Origin;

/**
 * A mark which says that a client's edits of a record have been applied up to some number. It replicates with the record
 * and outlives it, so every replica that has an edit can tell a second copy of it.
 *
 * @param sequence in an edit, 0 asks for the record's own receipt to be written again
 * @param isOriginal whether its write is that very edit. A put or a delete removes receipts, and so must repeat them
 */
public record EditReceipt(String client, long sequence, boolean isOriginal) {
    private static final Pattern NUMBER = Pattern.compile("-?[0-9]{1,18}");

    /** A peer checks only that the value is JSON, and a forged one must not fail every read. */
    public static EditReceipt of(PartName name, byte[] json) {
        String text = new String(json, UTF_8);
        long number = NUMBER.matcher(text).matches() ? Long.parseLong(text) : 0;
        return new EditReceipt(name.id(), Math.abs(number), number > 0);
    }

    /** That of the edit, at whichever replica it is saved. A sequence has more bits than a tick. */
    public Origin origin() {
        byte[] hash = Checksums.sha256().digest((sequence / ByteReader.MAX_TICK + " " + client).getBytes(UTF_8));
        return Origin.lasting(new ByteReader(hash).fixedLong(), sequence % ByteReader.MAX_TICK + 1);
    }

    public Field toField() {
        return new PartName("", PartName.Kind.RECEIPT, client)
                .holding(Long.toString(isOriginal ? sequence : -sequence));
    }
}
