package tideline.sync.wire;

import java.util.List;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.FieldReader;
import tideline.base.bytes.FieldWriter;
import tideline.base.bytes.MalformedException;
import tideline.clock.ClockMap;
import tideline.sync.wire.Message.Tagged;

/**
 * The messages of one feature. Each is written as its family's letter, its kind, and then its numbered fields.
 *
 * @param type a sealed interface, whose file has the family's records and their reader
 */
public record Family(char letter, Class<? extends Tagged> type, Reader reader) {
    public static final List<Family> ALL = List.of(
            // One line for each family.
            new Family('T', TrustMessage.class, TrustMessage::read),
            new Family('C', CreditMessage.class, CreditMessage::read),
            new Family('X', ExtensionMessage.class, ExtensionMessage::read),
            new Family('G', GatherMessage.class, GatherMessage::read),
            new Family('H', HealthMessage.class, HealthMessage::read),
            new Family('N', NameMessage.class, NameMessage::read),
            new Family('P', ParcelMessage.class, ParcelMessage::read),
            new Family('R', IdempotencyRecordMessage.class, IdempotencyRecordMessage::read),
            new Family('S', StateMessage.class, StateMessage::read),
            new Family('V', SpeedMessage.class, SpeedMessage::read));

    /** Throws {@link MalformedException} for a kind that it does not know. See {@link Tagged#writeTo} for the base. */
    public interface Reader {
        Tagged read(int kind, FieldReader fields, ClockMap base);
    }

    static void write(Tagged message, ClockMap base, ByteWriter out) {
        Family family = ALL.stream()
                .filter(candidate -> candidate.type.isInstance(message))
                .findFirst()
                .orElseThrow();
        message.writeTo(new FieldWriter(out.oneByte(family.letter).oneByte(message.kind())), base);
    }

    /** Whether a frame is of the one family that carries blocks, and so may be as large as any. */
    static boolean carriesBlocks(byte[] frame) {
        return frame[0] == '#' && frame[1] == 'P';
    }

    static Tagged read(ClockMap base, ByteReader in) {
        int letter = in.oneByte();
        Family family = ALL.stream()
                .filter(candidate -> candidate.letter == letter)
                .findFirst()
                .orElseThrow(() -> new MalformedException("unknown family of messages"));
        return family.reader.read(in.oneByte(), new FieldReader(in), base);
    }
}
