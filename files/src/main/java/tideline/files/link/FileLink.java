package tideline.files.link;

import static tideline.files.link.FileReply.Outcome.BUSY;
import static tideline.files.link.FileReply.Outcome.UNREACHABLE;

import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.FieldReader;
import tideline.base.bytes.FieldWriter;
import tideline.base.bytes.MalformedException;
import tideline.files.host.FileEnvironment;
import tideline.files.link.FileReply.Outcome;
import tideline.sync.extension.Extension;
import tideline.sync.extension.Extension.PeerLink;

/**
 * Questions and replies on one link. Nothing times out: a question is answered by the peer, or by the end of the link.
 * Replies that have bytes go in pieces, as the {@link DelayWindow} allows, and those of smaller files go first.
 */
final class FileLink implements Extension.Listener {
    private static final int QUESTION = 1;
    private static final int REPLY = 2;
    private static final int ARRIVAL = 3;
    private static final int ROUTE = 4;

    /** In each direction. Further questions are told to come again. */
    private static final int MOST_OPEN = 2048;

    private static final long PAUSE_MILLIS = 20;

    interface Owner {
        void route(FileAddress to, int hops, FileQuestion question, Consumer<FileReply> then);

        void onClosed(FileLink link);
    }

    private record Asked(int mostBytes, ByteWriter received, Consumer<FileReply> then) {}

    private record Waiting(long fileBytes, long number, FileReply reply, int sentBytes) {}

    private final FileEnvironment env;
    private final PeerLink peer;
    private final Owner owner;
    private final LinkBudget budget;
    private final DelayWindow window = new DelayWindow();
    private final Map<Long, Asked> asked = new LinkedHashMap<>();
    private final Queue<Waiting> waiting =
            new PriorityQueue<>(Comparator.comparingLong(Waiting::fileBytes).thenComparingLong(Waiting::number));
    private TrainRoute heard = TrainRoute.NONE;
    private TrainRoute told = TrainRoute.NONE;
    private long lastNumber;
    private int unanswered;
    private int unconfirmedPieces;
    private long queuedBytes;
    private boolean awaitsUplink;
    private boolean isClosed;

    FileLink(FileEnvironment env, PeerLink peer, Owner owner, LinkBudget budget) {
        this.env = env;
        this.peer = peer;
        this.owner = owner;
        this.budget = budget;
    }

    PeerLink peer() {
        return peer;
    }

    /** What the peer last told, for as long as it answers. */
    TrainRoute route() {
        return peer.isAnswering() ? heard : TrainRoute.NONE;
    }

    void tell(TrainRoute route) {
        if (!route.equals(told)) {
            told = route;
            send(ROUTE, route::writeTo);
        }
    }

    void ask(FileAddress to, int hops, FileQuestion question, Consumer<FileReply> then) {
        if (asked.size() == MOST_OPEN) {
            env.loop().schedule(0, () -> then.accept(BUSY.reply()));
            return;
        }
        long number = ++lastNumber;
        asked.put(number, new Asked(question.mostReplyBytes(), new ByteWriter(), then));
        send(
                QUESTION,
                out -> question.writeTo(
                        out.number(1, number).value(2, to::writeTo).number(3, hops)));
    }

    @Override
    public void onMessage(int kind, byte[] body) {
        var in = new FieldReader(new ByteReader(body));
        switch (kind) {
            case QUESTION -> onQuestion(in);
            case REPLY -> onReply(in);
            case ROUTE -> heard = TrainRoute.readFrom(in);
            case ARRIVAL -> {
                window.confirm(in.number(1), env.nowMillis());
                pump();
            }
            default -> throw new MalformedException("an unknown message about files");
        }
    }

    @Override
    public void pump() {
        while (!waiting.isEmpty() && peer.isWritable() && uplinkHasRoom()) {
            int pieceBytes = window.nextPieceBytes(env.nowMillis(), peer.areRecordsWaiting());
            if (pieceBytes == 0) {
                return;
            }
            Waiting next = waiting.remove();
            byte[] bytes = next.reply().bytes();
            int end = Math.min(bytes.length, next.sentBytes() + pieceBytes);
            if (end < bytes.length) {
                waiting.add(new Waiting(next.fileBytes(), next.number(), next.reply(), end));
            } else {
                addQueued(-bytes.length);
            }
            window.sent(end - next.sentBytes(), env.nowMillis());
            sendReply(
                    next.number(),
                    next.reply().outcome(),
                    Arrays.copyOfRange(bytes, next.sentBytes(), end),
                    end == bytes.length);
        }
    }

    @Override
    public void close() {
        isClosed = true;
        owner.onClosed(this);
        waiting.clear();
        addQueued(-queuedBytes);
        if (!asked.isEmpty()) {
            Runnable fail = () -> asked.values()
                    .forEach(each -> each.then()
                            .accept(new FileReply(UNREACHABLE, each.received().toBytes())));
            env.loop().schedule(0, fail);
        }
    }

    private void onQuestion(FieldReader in) {
        MalformedException.unless(++unanswered <= MOST_OPEN, "too many open questions about files");
        long number = in.number(1);
        FileAddress to = in.value(2, FileAddress::readFrom);
        int hops = (int) in.numberUpTo(3, Short.MAX_VALUE);
        FileQuestion question = FileQuestion.readFrom(in);
        MalformedException.unless(peer.isDepot() || !question.isBetweenDepots(), "a train speaks as a depot");
        long fileBytes = question instanceof FileQuestion.Read read ? read.id().sizeBytes() : 0;
        if (fileBytes > 0 && !canQueue(question.mostReplyBytes())) {
            reply(number, fileBytes, BUSY.reply());
        } else {
            owner.route(to, hops + 1, question, reply -> reply(number, fileBytes, reply));
        }
    }

    private void reply(long number, long fileBytes, FileReply reply) {
        if (isClosed) {
            return;
        }
        int bytes = reply.bytes().length;
        if (bytes > 0 && canQueue(bytes)) {
            addQueued(bytes);
            waiting.add(new Waiting(fileBytes, number, reply, 0));
            pump();
        } else {
            sendReply(number, bytes > 0 ? BUSY : reply.outcome(), new byte[0], true);
        }
    }

    private void onReply(FieldReader in) {
        long number = in.number(1);
        Outcome outcome = Outcome.values()[(int) in.numberUpTo(2, UNREACHABLE.ordinal())];
        byte[] piece = in.bytes(3);
        boolean isLast = in.flag(4);
        Asked question = asked.get(number);
        if (question == null || question.received().size() + piece.length > question.mostBytes()) {
            throw new MalformedException("bytes of a file that nobody asked for");
        }
        if (piece.length > 0) {
            question.received().raw(piece);
            if (unconfirmedPieces++ == 0) {
                confirmPieces();
            }
        }
        if (isLast) {
            asked.remove(number);
            question.then().accept(new FileReply(outcome, question.received().toBytes()));
        }
    }

    /** The sender's window closes while the disk here is behind, so that what has arrived cannot fill the heap. */
    private void confirmPieces() {
        if (isClosed) {
            return;
        }
        if (budget.isDiskBehind()) {
            env.loop().schedule(PAUSE_MILLIS, this::confirmPieces);
            return;
        }
        for (; unconfirmedPieces > 0; unconfirmedPieces--) {
            send(ARRIVAL, out -> out.number(1, env.nowMillis()));
        }
    }

    private void sendReply(long number, Outcome outcome, byte[] piece, boolean isLast) {
        unanswered -= isLast ? 1 : 0;
        send(
                REPLY,
                out -> out.number(1, number)
                        .number(2, outcome.ordinal())
                        .bytes(3, piece)
                        .flag(4, isLast));
    }

    private void send(int kind, Consumer<FieldWriter> fields) {
        var body = new ByteWriter();
        fields.accept(new FieldWriter(body));
        peer.send(kind, body.toBytes());
    }

    private boolean uplinkHasRoom() {
        boolean hasRoom = budget.uplinkHasRoom();
        if (!hasRoom && !awaitsUplink) {
            awaitsUplink = true;
            env.loop().schedule(PAUSE_MILLIS, () -> {
                awaitsUplink = false;
                pump();
            });
        }
        return hasRoom;
    }

    /**
     * A link counts its own bytes twice, so that one which has stalled leaves room for the others. A train that is catching up
     * gets one reply at a time, since a storm would otherwise tie up all the room for minutes.
     */
    private boolean canQueue(int bytes) {
        return budget.canQueue(queuedBytes + bytes)
                && (queuedBytes == 0 || peer.isDepot() || !peer.areRecordsWaiting());
    }

    private void addQueued(long bytes) {
        queuedBytes += bytes;
        budget.addQueued(bytes);
    }
}
