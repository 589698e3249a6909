package tideline.sync.idempotency;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import tideline.base.bytes.MalformedException;
import tideline.sync.commit.IdempotencyRecord;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.link.Link;
import tideline.sync.link.LinkFeature;
import tideline.sync.link.MessageRoutes;
import tideline.sync.model.Role;
import tideline.sync.wire.IdempotencyRecordMessage;
import tideline.sync.wire.IdempotencyRecordMessage.IdempotencyRecordsKept;
import tideline.sync.wire.IdempotencyRecordMessage.IdempotencyRecordsReturned;
import tideline.sync.wire.IdempotencyRecordMessage.IdempotencyRecordsWanted;
import tideline.sync.wire.IdempotencyRecordMessage.KeepIdempotencyRecords;
import tideline.sync.wire.IdempotencyRecordMessage.LastIdempotencyRecord;
import tideline.sync.wire.IdempotencyRecordMessage.LastIdempotencyRecordWanted;
import tideline.sync.wire.StateMessage.Standing;

/** On one link: each end may keep the other's idempotency records, and gives them back when asked. */
final class IdempotencyRecordExchange implements LinkFeature, IdempotencyRecordSearches.Peer {
    /** The links whose peers keep idempotency records, oldest first. */
    record Peers(List<IdempotencyRecordExchange> depots, List<IdempotencyRecordExchange> trains) {
        /** A depot has two keepers if it can, since one may be away just when its disk is replaced. */
        boolean isKeeper(IdempotencyRecordExchange peer) {
            return depots.isEmpty()
                    ? trains.getFirst() == peer
                    : depots.stream().limit(2).anyMatch(depot -> depot == peer);
        }
    }

    private final Environment env;
    private final Peers peers;
    private final ReturnedIdempotencyRecords returned;
    private final Link link;
    private final boolean isDepot;
    private final IdempotencyRecordUpload upload;
    private final CopySaver saver;
    private final IdempotencyRecordSearches searches;
    private final Deque<IdempotencyRecordMessage> unsent = new ArrayDeque<>();

    private List<String> linkedDepots = List.of();
    private boolean keepsIdempotencyRecords;
    private boolean hasAsked;
    private boolean wasAsked;
    private boolean wasAskedForLast;
    private boolean isAsking;
    private long unsavedBytes;
    private long returnedBytes;

    IdempotencyRecordExchange(
            Environment env,
            Peers peers,
            OwnIdempotencyRecords own,
            ReturnedIdempotencyRecords returned,
            CopySaver saver,
            IdempotencyRecordSearches searches,
            Link link) {
        this.env = env;
        this.peers = peers;
        this.returned = returned;
        this.saver = saver;
        this.searches = searches;
        this.link = link;
        isDepot = link.role() == Role.DEPOT;
        // A train may never meet the same neighbour again.
        upload = new IdempotencyRecordUpload(link, own, isDepot || env.isDepot());
    }

    @Override
    public void register(MessageRoutes routes) {
        routes.add(Standing.class, this::take);
        routes.add(IdempotencyRecordMessage.class, this::on);
    }

    private void on(IdempotencyRecordMessage news) {
        switch (news) {
            case KeepIdempotencyRecords(var idempotencyRecords) -> keep(idempotencyRecords);
            case IdempotencyRecordsKept(int count) -> upload.confirm(count);
            case LastIdempotencyRecordWanted _ -> tellLast();
            case LastIdempotencyRecord(var idempotencyRecords) -> upload.resumeAfter(idempotencyRecords);
            case IdempotencyRecordsWanted question -> answer(question);
            case IdempotencyRecordsReturned part when part.writer().equals(env.name()) -> takeBack(part.copies());
            case IdempotencyRecordsReturned part -> relay(part);
        }
        pump();
    }

    @Override
    public void pump() {
        if (!keepsIdempotencyRecords) {
            return;
        }
        if (!isAsking && returned.areWantedFrom(link.name())) {
            isAsking = true;
            hasAsked = true;
            link.send(new IdempotencyRecordsWanted(env.name(), returned.questionId(), false));
        }
        // Sending may have closed the link.
        if (keepsIdempotencyRecords && peers.isKeeper(this)) {
            upload.pump();
        }
        while (!unsent.isEmpty() && link.isWritable()) {
            link.send(unsent.remove());
        }
    }

    @Override
    public void close() {
        keepsIdempotencyRecords = false;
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
    public void send(IdempotencyRecordMessage message) {
        unsent.add(message);
        pump();
    }

    private void take(Standing standing) {
        linkedDepots = standing.linkedDepots();
        if (!keepsIdempotencyRecords) {
            keepsIdempotencyRecords = true;
            peersOfItsRole().add(this);
            if (isDepot) {
                searches.noteLinked(this);
            }
            pump();
        }
    }

    private List<IdempotencyRecordExchange> peersOfItsRole() {
        return isDepot ? peers.depots() : peers.trains();
    }

    private void keep(List<byte[]> idempotencyRecords) {
        List<IdempotencyRecordCopy> copies = new ArrayList<>();
        if (idempotencyRecords.isEmpty()) {
            // It would wait for its turn at the disk without counting against the window.
            return;
        }
        for (byte[] bytes : idempotencyRecords) {
            MalformedException.unless(unsavedBytes < IdempotencyRecordUpload.WINDOW_BYTES, "too many receipts at once");
            unsavedBytes += bytes.length;
            copies.add(new IdempotencyRecordCopy(
                    IdempotencyRecord.parse(bytes), env.loop().wallMillis()));
        }
        saver.add(
                CopyFile.of(link.name(), env.storage().disk()),
                copies,
                () -> keepsIdempotencyRecords,
                () -> confirm(copies));
    }

    private void confirm(List<IdempotencyRecordCopy> saved) {
        saved.forEach(copy -> unsavedBytes -= copy.idempotencyRecord().toBytes().length);
        send(new IdempotencyRecordsKept(saved.size()));
    }

    private void tellLast() {
        MalformedException.unless(!wasAskedForLast, "a peer asks once for its last receipt");
        wasAskedForLast = true;
        CopyFile file = CopyFile.of(link.name(), env.storage().disk());
        env.offloadOptional(
                Lane.UPKEEP,
                "reading the last copy of a receipt",
                () -> file.readLast().map(IdempotencyRecord::toBytes).stream().toList(),
                last -> send(new LastIdempotencyRecord(last.orElse(List.of()))));
    }

    private void answer(IdempotencyRecordsWanted question) {
        MalformedException.unless(
                isDepot || (!wasAsked && question.writer().equals(link.name())),
                "a train asks once, for its own receipts");
        wasAsked = true;
        searches.answer(this, question);
    }

    private void relay(IdempotencyRecordsReturned part) {
        MalformedException.unless(isDepot, "a train returns only the receiver's receipts");
        searches.relay(this, part);
    }

    private void takeBack(List<byte[]> copies) {
        MalformedException.unless(
                isDepot ? hasAsked : isAsking && returnedBytes < 2L * IdempotencyRecordCopy.KEPT_BYTES,
                "more receipts than were asked for");
        if (!copies.isEmpty()) {
            copies.forEach(copy -> returnedBytes += copy.length);
            returned.add(copies.stream().map(IdempotencyRecordCopy::parse).toList());
        } else if (isAsking) {
            isAsking = false;
            returned.noteAnswered(link.name());
        }
    }
}
