package tideline.sync.receipts;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import tideline.base.bytes.MalformedException;
import tideline.sync.commit.Receipt;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.link.Link;
import tideline.sync.link.LinkFeature;
import tideline.sync.model.Role;
import tideline.sync.wire.Message;
import tideline.sync.wire.ReceiptMessage;
import tideline.sync.wire.ReceiptMessage.KeepReceipts;
import tideline.sync.wire.ReceiptMessage.LastReceipt;
import tideline.sync.wire.ReceiptMessage.LastReceiptWanted;
import tideline.sync.wire.ReceiptMessage.ReceiptsKept;
import tideline.sync.wire.ReceiptMessage.ReceiptsReturned;
import tideline.sync.wire.ReceiptMessage.ReceiptsWanted;
import tideline.sync.wire.StateMessage.Standing;

/** On one link: each end may keep the other's receipts, and gives them back when asked. */
final class ReceiptExchange implements LinkFeature, ReceiptSearches.Peer {
    /** The links whose peers keep receipts, oldest first. */
    record Peers(List<ReceiptExchange> depots, List<ReceiptExchange> trains) {
        /** A depot has two keepers if it can, since one may be away just when its disk is replaced. */
        boolean isKeeper(ReceiptExchange peer) {
            return depots.isEmpty()
                    ? trains.getFirst() == peer
                    : depots.stream().limit(2).anyMatch(depot -> depot == peer);
        }
    }

    private final Environment env;
    private final Peers peers;
    private final ReturnedReceipts returned;
    private final Link link;
    private final boolean isDepot;
    private final ReceiptUpload upload;
    private final CopySaver saver;
    private final ReceiptSearches searches;
    private final Deque<ReceiptMessage> unsent = new ArrayDeque<>();

    private List<String> linkedDepots = List.of();
    private boolean keepsReceipts;
    private boolean hasAsked;
    private boolean wasAsked;
    private boolean wasAskedForLast;
    private boolean isAsking;
    private long unsavedBytes;
    private long returnedBytes;

    ReceiptExchange(
            Environment env,
            Peers peers,
            OwnReceipts own,
            ReturnedReceipts returned,
            CopySaver saver,
            ReceiptSearches searches,
            Link link) {
        this.env = env;
        this.peers = peers;
        this.returned = returned;
        this.saver = saver;
        this.searches = searches;
        this.link = link;
        isDepot = link.role() == Role.DEPOT;
        // A train may never meet the same neighbour again.
        upload = new ReceiptUpload(link, own, isDepot || env.isDepot());
    }

    @Override
    public boolean on(Message.Tagged message) {
        if (message instanceof Standing standing) {
            take(standing);
        }
        if (!(message instanceof ReceiptMessage news)) {
            return false;
        }
        switch (news) {
            case KeepReceipts(var receipts) -> keep(receipts);
            case ReceiptsKept(int count) -> upload.confirm(count);
            case LastReceiptWanted _ -> tellLast();
            case LastReceipt(var receipts) -> upload.resumeAfter(receipts);
            case ReceiptsWanted question -> answer(question);
            case ReceiptsReturned part when part.writer().equals(env.name()) -> takeBack(part.copies());
            case ReceiptsReturned part -> relay(part);
        }
        pump();
        return true;
    }

    @Override
    public void pump() {
        if (!keepsReceipts) {
            return;
        }
        if (!isAsking && returned.areWantedFrom(link.name())) {
            isAsking = true;
            hasAsked = true;
            link.send(new ReceiptsWanted(env.name(), returned.questionId(), false));
        }
        // Sending may have closed the link.
        if (keepsReceipts && peers.isKeeper(this)) {
            upload.pump();
        }
        while (!unsent.isEmpty() && link.isWritable()) {
            link.send(unsent.remove());
        }
    }

    @Override
    public void close() {
        keepsReceipts = false;
        peersOfItsRole().remove(this);
        if (isAsking) {
            returned.noteQuestionLost();
        }
        searches.noteClosed(this);
    }

    @Override
    public String name() {
        return link.name();
    }

    @Override
    public boolean isDepot() {
        return isDepot;
    }

    @Override
    public List<String> linkedDepots() {
        return linkedDepots;
    }

    @Override
    public void send(ReceiptMessage message) {
        unsent.add(message);
        pump();
    }

    private void take(Standing standing) {
        linkedDepots = standing.linkedDepots();
        if (!keepsReceipts) {
            keepsReceipts = true;
            peersOfItsRole().add(this);
            if (isDepot) {
                searches.noteLinked(this);
            }
            pump();
        }
    }

    private List<ReceiptExchange> peersOfItsRole() {
        return isDepot ? peers.depots() : peers.trains();
    }

    private void keep(List<byte[]> receipts) {
        List<ReceiptCopy> copies = new ArrayList<>();
        if (receipts.isEmpty()) {
            // It would wait for its turn at the disk without counting against the window.
            return;
        }
        for (byte[] bytes : receipts) {
            MalformedException.unless(unsavedBytes < ReceiptUpload.WINDOW_BYTES, "too many receipts at once");
            unsavedBytes += bytes.length;
            copies.add(new ReceiptCopy(Receipt.parse(bytes), env.loop().wallMillis()));
        }
        saver.add(CopyFile.of(link.name(), env.storage().disk()), copies, () -> keepsReceipts, () -> confirm(copies));
    }

    private void confirm(List<ReceiptCopy> saved) {
        saved.forEach(copy -> unsavedBytes -= copy.receipt().toBytes().length);
        send(new ReceiptsKept(saved.size()));
    }

    private void tellLast() {
        MalformedException.unless(!wasAskedForLast, "a peer asks once for its last receipt");
        wasAskedForLast = true;
        CopyFile file = CopyFile.of(link.name(), env.storage().disk());
        env.offloadOptional(
                Lane.UPKEEP,
                "reading the last copy of a receipt",
                () -> file.readLast().map(Receipt::toBytes).stream().toList(),
                last -> send(new LastReceipt(last.orElse(List.of()))));
    }

    private void answer(ReceiptsWanted question) {
        MalformedException.unless(
                isDepot || (!wasAsked && question.writer().equals(link.name())),
                "a train asks once, for its own receipts");
        wasAsked = true;
        searches.answer(this, question);
    }

    private void relay(ReceiptsReturned part) {
        MalformedException.unless(isDepot, "a train returns only the receiver's receipts");
        searches.relay(this, part);
    }

    private void takeBack(List<byte[]> copies) {
        MalformedException.unless(
                isDepot ? hasAsked : isAsking && returnedBytes < 2L * ReceiptCopy.KEPT_BYTES,
                "more receipts than were asked for");
        if (!copies.isEmpty()) {
            copies.forEach(copy -> returnedBytes += copy.length);
            returned.add(copies.stream().map(ReceiptCopy::parse).toList());
        } else if (isAsking) {
            isAsking = false;
            returned.noteAnswered(link.name());
        }
    }
}
