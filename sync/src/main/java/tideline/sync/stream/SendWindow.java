package tideline.sync.stream;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import tideline.base.bytes.MalformedException;

/**
 * Flow control: how many bytes of a stream may be unconfirmed. The window grows each round trip while confirmations
 * are prompt and shrinks when they are late, so a fast link fills, and on a slow one a heartbeat is never far behind.
 *
 * @param <T> what the sender wants to be reminded of when a message is confirmed
 */
public final class SendWindow<T> {
    /** A sender starts no message once this much is unconfirmed, and a receiver holds it to that. */
    public static final int MAX_BYTES = 16 << 20;

    /** Charged for each message, so that empty ones are bounded too. */
    public static final int MESSAGE_BYTES = 64;

    /** A small message takes several times its charge of the receiver's heap, for as long as its disk is full. */
    static final int MAX_MESSAGES = 4_096;

    private static final int SMALL_MESSAGES = 4;
    private static final long PROMPT_MILLIS = 1_000;
    private static final long LONGEST_ROUND_TRIP_MILLIS = 3_000;

    /**
     * @param bytesAhead how much was unconfirmed when it was sent
     * @param aheadSinceMillis when the link began on those, as far as this end can tell
     */
    private record Sent<T>(long bytes, long bytesAhead, long aheadSinceMillis, long atMillis, T note) {}

    /**
     * @param bytesPerSecond as the last confirmation showed, or 0. The link may be faster, if it was not kept full
     * @param hasRunDry whether the receiver had confirmed every earlier message by the time that the last was ready
     */
    public record Flow(double bytesPerSecond, boolean hasRunDry) {}

    private final long minBytes;
    private final Deque<Sent<T>> unconfirmed = new ArrayDeque<>();
    private long limitBytes;
    private long creditBytes = MAX_BYTES;
    private long unconfirmedBytes;
    private long confirmedMessages;
    private long movedMillis;
    private double bytesPerSecond;
    private boolean hasRunDry;
    private boolean open;

    public SendWindow(long minBytes) {
        this.minBytes = minBytes;
        this.limitBytes = 4 * minBytes;
    }

    /** Whether the receiver has accepted the verdict. */
    public boolean isOpen() {
        return open;
    }

    public boolean hasRoom() {
        // One message may fill the window. If it counted, the link would stand idle while it was being confirmed.
        long behindOldest = unconfirmed.isEmpty()
                ? 0
                : unconfirmedBytes - unconfirmed.element().bytes();
        return open && behindOldest < limitBytes && unconfirmedBytes < creditBytes && unconfirmed.size() < MAX_MESSAGES;
    }

    /** The receiver's own bound on what may be unconfirmed. One message may always be. */
    void limitTo(long bytes) {
        creditBytes = Math.clamp(bytes, 1, MAX_BYTES);
    }

    /** Two such messages fit the receiver's bound, so that one can cross while the other is being logged. */
    int creditedMessageBytes() {
        return creditBytes == MAX_BYTES ? Integer.MAX_VALUE : (int) Math.ceilDiv(creditBytes, 2);
    }

    /** Falls back to the least, and grows from there as usual. */
    void restart() {
        limitBytes = minBytes;
    }

    /** The size of message with which little more than the limit is ever on the way. */
    int smallMessageBytes() {
        return (int) (limitBytes / SMALL_MESSAGES);
    }

    /** @param isBlocked whether more is waiting to be sent. If not, a second or two may be only a long round trip. */
    public boolean isLate(long nowMillis, boolean isBlocked) {
        long waitedMillis =
                unconfirmed.isEmpty() ? 0 : nowMillis - unconfirmed.element().atMillis();
        return waitedMillis > (isBlocked ? PROMPT_MILLIS : LONGEST_ROUND_TRIP_MILLIS);
    }

    public long unconfirmedMillis(long nowMillis) {
        return unconfirmed.isEmpty() ? 0 : nowMillis - unconfirmed.element().atMillis();
    }

    public Flow flow() {
        return new Flow(bytesPerSecond, hasRunDry);
    }

    public boolean isEmpty() {
        return unconfirmed.isEmpty();
    }

    public void sent(long payloadBytes, long nowMillis, T note) {
        hasRunDry = unconfirmed.isEmpty() && confirmedMessages > 0;
        movedMillis = unconfirmed.isEmpty() ? nowMillis : movedMillis;
        unconfirmed.add(new Sent<>(payloadBytes + MESSAGE_BYTES, unconfirmedBytes, movedMillis, nowMillis, note));
        unconfirmedBytes += payloadBytes + MESSAGE_BYTES;
    }

    public void confirm(long messages, long nowMillis, Consumer<T> each) {
        MalformedException.unless(messages <= confirmedMessages + unconfirmed.size(), "confirms what was never sent");
        open = true;
        for (; confirmedMessages < messages; confirmedMessages++) {
            Sent<T> sent = unconfirmed.remove();
            long tookMillis = Math.max(1, nowMillis - sent.atMillis());
            long growth = tookMillis < PROMPT_MILLIS ? growthAfter(sent, tookMillis) : -sent.bytes() / 2;
            limitBytes = Math.clamp(limitBytes + growth, minBytes, MAX_BYTES);
            unconfirmedBytes -= sent.bytes();
            movedMillis = nowMillis;
            bytesPerSecond =
                    1000.0 * (sent.bytesAhead() + sent.bytes()) / Math.max(1, nowMillis - sent.aheadSinceMillis());
            each.accept(sent.note());
        }
    }

    /**
     * All that is on the way is lost if the receiver is. A confirmation tells of the window of a round trip ago, so it
     * justifies no more than the link would then have carried promptly. The oldest and newest messages come on top of the limit.
     */
    private long growthAfter(Sent<T> sent, long tookMillis) {
        long growth = sent.bytes() * (PROMPT_MILLIS - tookMillis) / PROMPT_MILLIS;
        long onTheWayBytes = sent.bytesAhead() + sent.bytes();
        long justifiedBytes = onTheWayBytes * PROMPT_MILLIS / tookMillis - 2 * sent.bytes();
        boolean measuresLink = 2 * onTheWayBytes >= limitBytes;
        return measuresLink ? Math.clamp(justifiedBytes - limitBytes, 0, growth) : growth;
    }
}
