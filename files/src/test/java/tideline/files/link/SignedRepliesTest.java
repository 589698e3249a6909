package tideline.files.link;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static tideline.files.link.FileReply.Outcome.BUSY;
import static tideline.files.link.FileReply.Outcome.HELD;
import static tideline.files.link.FileReply.Outcome.HELD_BY_ONLY_DEPOT;
import static tideline.files.link.FileReply.Outcome.REFUSED;

import java.util.Arrays;
import org.junit.jupiter.api.Test;
import tideline.base.bytes.ByteReader;
import tideline.files.content.FileId;
import tideline.files.link.FileQuestion.Keep;
import tideline.files.link.FileQuestion.Signed;
import tideline.sync.host.Signatures;
import tideline.sync.model.Role;

class SignedRepliesTest {
    private static final Keep KEEP =
            new Keep(FileId.readFrom(new ByteReader(new byte[80])), new FileAddress("coach", "depot-1"), true);
    private static final Signed ASKED = new Signed(KEEP, 1);
    private static final Signatures DEPOT = new OneKey(new Signatures.Signer("depot-1", Role.DEPOT));

    private record OneKey(Signer self) implements Signatures {
        @Override
        public Signature sign(byte[] statement) {
            return new Signature(new byte[0], statement);
        }

        @Override
        public String labelOf(byte[] certificate) {
            return self.name();
        }

        @Override
        public boolean isFromAuthority(byte[] certificate) {
            return true;
        }

        @Override
        public Signer verify(byte[] statement, Signature signature) {
            return Arrays.equals(statement, signature.value()) ? self : null;
        }
    }

    @Test
    void onlyTheDepotThatWasAskedCanSayThatItKeepsAFile() {
        assertEquals(HELD, receiptFrom("depot-1", Role.DEPOT));
        assertEquals(BUSY, receiptFrom("depot-2", Role.DEPOT));
        assertEquals(BUSY, receiptFrom("depot-1", Role.TRAIN));
        assertEquals(BUSY, receiptFrom("depot-1", null));
    }

    @Test
    void anUnsignedReplayedOrAlteredReplyCountsForNothing() {
        assertEquals(BUSY, verified(HELD.reply(), DEPOT));
        assertEquals(BUSY, verified(HELD_BY_ONLY_DEPOT.reply(), DEPOT));
        assertEquals(BUSY, verified(SignedReplies.sign(new Signed(KEEP, 2), HELD.reply(), DEPOT), DEPOT));
        FileReply altered = SignedReplies.sign(ASKED, REFUSED.reply(), DEPOT);
        altered.bytes()[0] = 0;
        assertEquals(BUSY, verified(altered, DEPOT));
    }

    @Test
    void aRevokedDepotIsNotBelieved() {
        FileReply receipt = SignedReplies.sign(ASKED, HELD.reply(), DEPOT);
        assertEquals(
                BUSY,
                SignedReplies.verify(ASKED, "depot-1", receipt, DEPOT, "depot-1"::equals)
                        .outcome());
    }

    private static FileReply.Outcome receiptFrom(String name, Role role) {
        var key = new OneKey(new Signatures.Signer(name, role));
        return verified(SignedReplies.sign(ASKED, HELD.reply(), key), key);
    }

    private static FileReply.Outcome verified(FileReply reply, Signatures key) {
        return SignedReplies.verify(ASKED, "depot-1", reply, key, _ -> false).outcome();
    }
}
