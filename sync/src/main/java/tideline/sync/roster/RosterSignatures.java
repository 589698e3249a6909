package tideline.sync.roster;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.FieldWriter;
import tideline.base.bytes.MalformedException;
import tideline.clock.ClockMap;
import tideline.sync.host.Signatures;
import tideline.sync.host.Signatures.Signature;
import tideline.sync.host.Signatures.Signer;
import tideline.sync.model.Role;
import tideline.sync.wire.Answer;
import tideline.sync.wire.Listing;
import tideline.sync.wire.Member;
import tideline.sync.wire.SignatureBytes;
import tideline.sync.wire.StateMessage.Answers;

/**
 * Signs entries, retirements and answers, so that a train can carry them and cannot make them up. A depot may speak for any
 * member, and a train only for itself. Without certificates nothing is signed, and everything is believed.
 */
public final class RosterSignatures {
    // The first byte of each kind of statement. No other signed statement begins with these.
    private static final int ENTRY = 0xe0;
    private static final int RETIREMENT = 0xe1;
    private static final int ANSWERS = 0xe2;

    private final Supplier<@Nullable Signatures> signatures;

    public RosterSignatures(Supplier<@Nullable Signatures> signatures) {
        this.signatures = signatures;
    }

    public Member sign(String name, Member entry) {
        return entry.withSignature(sign(statementOf(name, entry)));
    }

    public Listing signRetirement(String name, long sequence) {
        return new Listing(name, List.of(), sequence, sign(statementOf(name, sequence)));
    }

    public Answers sign(List<Answer> answers, ClockMap writes) {
        return new Answers(answers, writes, sign(statementOf(answers, writes)));
    }

    boolean isGenuine(String name, Member entry) {
        return speaksFor(statementOf(name, entry), entry.signature()).test(name);
    }

    boolean hasGenuineRetirement(Listing listing) {
        // No train has an empty name.
        return speaksFor(statementOf(listing.name(), listing.retiredAt()), listing.retirementSignature())
                .test("");
    }

    /** Those that the signer could give. */
    List<Answer> genuineAmong(Answers signed) {
        Predicate<String> speaksFor = speaksFor(statementOf(signed.answers(), signed.writes()), signed.signature());
        return signed.answers().stream()
                .filter(answer -> speaksFor.test(answer.name()))
                .toList();
    }

    private SignatureBytes sign(byte[] statement) {
        var out = new ByteWriter();
        if (signatures.get() instanceof Signatures key) {
            key.sign(statement).writeTo(out);
        }
        return new SignatureBytes(out.toBytes());
    }

    private Predicate<String> speaksFor(byte[] statement, SignatureBytes signature) {
        if (!(signatures.get() instanceof Signatures authority)) {
            return _ -> true;
        }
        try {
            Signer signer = authority.verify(statement, Signature.readFrom(new ByteReader(signature.bytes())));
            return name -> signer != null
                    && (signer.role() == Role.DEPOT || signer.name().equals(name));
        } catch (MalformedException _) {
            // The train that carried it is not to blame.
            return _ -> false;
        }
    }

    private static byte[] statementOf(String name, Member entry) {
        return statement(ENTRY, Listing.of(name, entry.withSignature(SignatureBytes.NONE))::writeTo);
    }

    private static byte[] statementOf(String name, long retiredAt) {
        return statement(RETIREMENT, out -> out.string(1, name).number(2, retiredAt));
    }

    private static byte[] statementOf(List<Answer> answers, ClockMap writes) {
        return statement(ANSWERS, out -> out.values(1, answers, Answer::writeTo).value(2, writes::writeTo));
    }

    private static byte[] statement(int kind, Consumer<FieldWriter> fields) {
        var out = new ByteWriter().oneByte(kind);
        fields.accept(new FieldWriter(out));
        return out.toBytes();
    }
}
