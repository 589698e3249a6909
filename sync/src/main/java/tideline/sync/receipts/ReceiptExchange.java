package tideline.sync.receipts;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Gatherers;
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

/**
 * On one link: each end may keep the other's receipts, and gives them back when asked. A train may have left some at any
 * depot, so the depot that it asks also asks the others, even those that link later.
 */
final class ReceiptExchange implements LinkFeature {
    /** The links whose peers keep receipts, oldest first. */
    record Peers(List<ReceiptExchange> depots, List<ReceiptExchange> trains) {
        boolean isKeeper(ReceiptExchange peer) {
            return (depots.isEmpty() ? trains : depots).getFirst() == peer;
        }
    }

    private final Environment env;
    private final Peers peers;
    private final ReturnedReceipts returned;
    private final Link link;
    private final boolean isDepot;
    private final ReceiptUpload upload;
    private final CopySaver saver;
    private final Deque<ReceiptMessage> unsent = new ArrayDeque<>();

    /** The links whose answers to this train's question are still to come. This link stands for the local file. */
    private final List<ReceiptExchange> sources = new ArrayList<>();

    /** The depots that have answered this train's question in full. */
    private final Set<String> answeredBy = new HashSet<>();

    private boolean keepsReceipts;
    private boolean hasAsked;
    private boolean wasAsked;
    private boolean wasAskedForLast;
    private boolean isAsking;
    private long unsavedBytes;
    private long returnedBytes;

    ReceiptExchange(Environment env, Peers peers, OwnReceipts own, ReturnedReceipts returned, Link link) {
        this.env = env;
        this.peers = peers;
        this.returned = returned;
        this.link = link;
        isDepot = link.role() == Role.DEPOT;
        // A train may never meet the same neighbour again.
        upload = new ReceiptUpload(link, own, isDepot || env.isDepot());
        saver = new CopySaver(env, CopyFile.of(link.name(), env.storage().disk()), this::confirm);
    }

    @Override
    public boolean on(Message.Tagged message) {
        if (message instanceof Standing standing && standing.keepsReceipts() && !keepsReceipts) {
            keepsReceipts = true;
            peersOfItsRole().add(this);
            if (isDepot && env.isDepot()) {
                List.copyOf(peers.trains()).forEach(train -> train.passQuestionTo(this));
            }
            pump();
        }
        if (!(message instanceof ReceiptMessage news)) {
            return false;
        }
        switch (news) {
            case KeepReceipts(var receipts) -> keep(receipts);
            case ReceiptsKept(int count) -> upload.confirm(count);
            case LastReceiptWanted _ -> tellLast();
            case LastReceipt(var receipts) -> upload.resumeAfter(receipts);
            case ReceiptsWanted(String writer) -> answer(writer);
            case ReceiptsReturned(String writer, var copies) when writer.equals(env.name()) -> takeBack(copies);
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
            returned.noteAsked();
            link.send(new ReceiptsWanted(env.name()));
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
        saver.stopRetrying();
        peersOfItsRole().remove(this);
        if (isAsking) {
            returned.noteQuestionLost();
        }
        if (isDepot) {
            List.copyOf(peers.trains()).forEach(train -> train.noteEndOf(this));
        }
    }

    private List<ReceiptExchange> peersOfItsRole() {
        return isDepot ? peers.depots() : peers.trains();
    }

    private void keep(List<byte[]> receipts) {
        List<ReceiptCopy> copies = new ArrayList<>();
        for (byte[] bytes : receipts) {
            MalformedException.unless(unsavedBytes < ReceiptUpload.WINDOW_BYTES, "too many receipts at once");
            unsavedBytes += bytes.length;
            copies.add(new ReceiptCopy(Receipt.parse(bytes), env.loop().wallMillis()));
        }
        saver.add(copies);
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

    private void passQuestionTo(ReceiptExchange depot) {
        if (wasAsked && !answeredBy.contains(depot.link.name())) {
            sources.add(depot);
            depot.send(new ReceiptsWanted(link.name()));
        }
    }

    private void answer(String writer) {
        if (!isDepot) {
            MalformedException.unless(
                    !wasAsked && writer.equals(link.name()), "a train asks once, for its own receipts");
            wasAsked = true;
            sources.add(this);
            if (env.isDepot()) {
                List.copyOf(peers.depots()).forEach(this::passQuestionTo);
            }
        }
        CopyFile file = CopyFile.of(writer, env.storage().disk());
        env.offloadOptional(Lane.BULK, "reading copies of receipts", file::read, found -> {
            found.orElse(List.of()).stream()
                    .map(ReceiptCopy::toBytes)
                    .gather(Gatherers.windowFixed(ReceiptMessage.MOST_RECEIPTS))
                    .forEach(copies -> send(new ReceiptsReturned(writer, copies)));
            if (isDepot) {
                send(new ReceiptsReturned(writer, List.of()));
            } else {
                noteEndOf(this);
            }
        });
    }

    private void relay(ReceiptsReturned part) {
        MalformedException.unless(isDepot, "a train returns only the receiver's receipts");
        for (ReceiptExchange train : List.copyOf(peers.trains())) {
            if (train.link.name().equals(part.writer()) && train.sources.contains(this)) {
                if (part.copies().isEmpty()) {
                    train.answeredBy.add(link.name());
                    train.noteEndOf(this);
                } else {
                    train.send(part);
                }
            }
        }
    }

    private void noteEndOf(ReceiptExchange source) {
        if (sources.remove(source) && sources.isEmpty()) {
            send(new ReceiptsReturned(link.name(), List.of()));
        }
    }

    private void takeBack(List<byte[]> copies) {
        MalformedException.unless(
                isDepot ? hasAsked : isAsking && returnedBytes < 2L * ReceiptCopy.KEPT_BYTES,
                "more receipts than were asked for");
        if (!copies.isEmpty()) {
            // A stolen train could hold writes up by answering slowly.
            if (isDepot) {
                returned.allowMoreTime();
            }
            copies.forEach(copy -> returnedBytes += copy.length);
            returned.add(copies.stream().map(ReceiptCopy::parse).toList());
        } else if (isAsking) {
            isAsking = false;
            returned.noteAnswered(link.name());
        }
    }

    private void send(ReceiptMessage message) {
        unsent.add(message);
        pump();
    }
}
