package tideline.server.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import tideline.server.net.CrowdPace.Traffic;

/** Tells the {@link CrowdPace} what one socket loses, and has the kernel hold it to the answer. On the socket's thread. */
final class PacedSocket {
    // Netty has no names for these, so they are Linux's numbers for the levels, the options, and places in tcp_info.
    static final IntegerUnixChannelOption MAX_PACING_RATE = new IntegerUnixChannelOption("SO_MAX_PACING_RATE", 1, 47);
    private static final RawUnixChannelOption TCP_INFO = new RawUnixChannelOption("RAW_TCP_INFO", 6, 11, 216);
    private static final int BYTES_ACKED = 120;
    private static final int BYTES_SENT = 200;
    private static final int BYTES_RESENT = 208;
    private static final int NO_PACING_RATE = -1;

    private static final double NOTABLE_LOSS = 0.04;

    /** Pacing itself brings the loss down, and each socket that was let go for that would overrun the queue again. */
    private static final double LOSS_WHILE_PACED = 0.005;

    /** From one period to the next, so that the counts reach back about five seconds. */
    private static final double KEPT = 0.9;

    /** More than heartbeats come to in that time. */
    private static final double FEWEST_BYTES = 4 << 10;

    private static final int MOST_SPREAD_MILLIS = 500;

    private final Channel channel;
    private final CrowdPace pace;
    private Traffic counted = Traffic.NONE;
    private Traffic previous = Traffic.NONE;
    private long unpacedBytesPerSecond;
    private double lateSentBytes;
    private double lateResentBytes;
    private long bytesPerSecond = CrowdPace.UNLIMITED;

    private PacedSocket(Channel channel, CrowdPace pace) {
        this.channel = channel;
        this.pace = pace;
    }

    /** Until the channel, which must be one of epoll's, is closed. */
    static void watch(Channel channel, CrowdPace pace) {
        long periodMillis = CrowdPace.PERIOD_MILLIS;
        var timer = channel.eventLoop()
                .scheduleWithFixedDelay(
                        new PacedSocket(channel, pace)::review, periodMillis, periodMillis, TimeUnit.MILLISECONDS);
        channel.closeFuture().addListener(_ -> timer.cancel(false));
    }

    /** Since the socket opened. Linux before 4.19 counts nothing as sent. */
    static Traffic trafficOf(Channel channel) {
        ByteBuffer info = channel.config().getOption(TCP_INFO).clear().order(ByteOrder.nativeOrder());
        return new Traffic(info.getLong(BYTES_SENT), info.getLong(BYTES_RESENT), info.getLong(BYTES_ACKED));
    }

    static long nowMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }

    private void review() {
        try {
            Traffic all = trafficOf(channel);
            Traffic latest = all.since(counted);
            counted = all;
            lateSentBytes = KEPT * lateSentBytes + (double) latest.sentBytes();
            lateResentBytes = KEPT * lateResentBytes + (double) latest.resentBytes();
            double leastLoss = bytesPerSecond == CrowdPace.UNLIMITED ? NOTABLE_LOSS : LOSS_WHILE_PACED;
            boolean isLosing = lateResentBytes > leastLoss * lateSentBytes && lateSentBytes > FEWEST_BYTES;
            if (bytesPerSecond == CrowdPace.UNLIMITED) {
                unpacedBytesPerSecond = CrowdPace.perSecond(Math.max(previous.ackedBytes(), latest.ackedBytes()));
            }
            long limit = isLosing ? pace.report(latest, nowMillis()) : CrowdPace.UNLIMITED;
            holdTo(CrowdPace.limitFor(limit, unpacedBytesPerSecond));
            previous = latest;
        } catch (ChannelException _) {
            // The socket is closing, or the kernel does not tell. It then goes unpaced, which costs only time.
        }
    }

    private void holdTo(long rate) {
        if (rate != CrowdPace.UNLIMITED || rate != bytesPerSecond) {
            channel.config().setOption(MAX_PACING_RATE, rate > Integer.MAX_VALUE ? NO_PACING_RATE : (int) rate);
            // Sockets that lost their packets together would send them again together, each time, and the same would
            // lose.
            int spreadMillis = ThreadLocalRandom.current().nextInt(MOST_SPREAD_MILLIS);
            SocketThreads.limitBackoff(channel, rate == CrowdPace.UNLIMITED ? 0 : spreadMillis);
            bytesPerSecond = rate;
        }
    }
}
