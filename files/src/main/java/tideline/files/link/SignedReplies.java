package tideline.files.link;

import java.util.function.Predicate;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.FieldWriter;
import tideline.base.bytes.MalformedException;
import tideline.files.link.FileQuestion.Signed;
import tideline.files.link.FileReply.Outcome;
import tideline.sync.host.Signatures;
import tideline.sync.host.Signatures.Signature;
import tideline.sync.host.Signatures.Signer;
import tideline.sync.model.Role;

/** Keeps a train that relays a question from inventing its reply, on which an author or a depot might delete a file. */
public final class SignedReplies {
    /** No other statement that members sign begins with this byte. */
    private static final int REPLY_STATEMENT = 0xfa;

    private SignedReplies() {}

    public static FileReply sign(Signed question, FileReply reply, Signatures own) {
        var out = new ByteWriter().varLong(reply.outcome().ordinal()).sized(reply.bytes());
        own.sign(statementOf(question, reply)).writeTo(out);
        return FileReply.of(out.toBytes());
    }

    /** A reply that the addressee has not signed counts as "ask again". */
    static FileReply verify(
            Signed question, String addressee, FileReply signed, Signatures own, Predicate<String> isRevoked) {
        if (signed.outcome() == Outcome.UNREACHABLE) {
            return Outcome.UNREACHABLE.reply();
        }
        if (signed.outcome() != Outcome.HELD) {
            return Outcome.BUSY.reply();
        }
        try {
            var in = new ByteReader(signed.bytes());
            long outcome = in.varLong();
            MalformedException.unless(outcome >= 0 && outcome < Outcome.values().length, "an unknown outcome");
            var reply = new FileReply(Outcome.values()[(int) outcome], in.sized());
            Signature signature = Signature.readFrom(in);
            boolean isGenuine = own.verify(statementOf(question, reply), signature) instanceof Signer signer
                    && !isRevoked.test(own.labelOf(signature.certificate()))
                    && signer.name().equals(addressee)
                    && (signer.role() == Role.DEPOT || !(question.question() instanceof FileQuestion.Keep));
            return isGenuine ? reply : Outcome.BUSY.reply();
        } catch (MalformedException _) {
            return Outcome.BUSY.reply();
        }
    }

    private static byte[] statementOf(Signed question, FileReply reply) {
        var out = new ByteWriter()
                .oneByte(REPLY_STATEMENT)
                .string("a reply about files")
                .varLong(reply.outcome().ordinal())
                .sized(reply.bytes());
        question.writeTo(new FieldWriter(out));
        return out.toBytes();
    }
}
