package tideline.server.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import tideline.server.certs.Credentials;
import tideline.server.certs.RevocationStore;
import tideline.sync.host.Signatures.Signer;

/** The socket's side of a link, on the socket's thread: admits the peer, and passes its frames to the loop. */
@SuppressWarnings("FutureReturnValueIgnored") // a failed close needs no more doing
final class LinkChannelHandler extends SimpleChannelInboundHandler<ByteBuf> {
    private static final int FIRST_FRAME_TIMEOUT_SECONDS = 15;

    /** Reading stops while the loop has this many of the socket's reads yet to look at. */
    private static final int MAX_UNSEEN_READS = 16;

    /** So little goes to the loop at once, so that a heartbeat does not wait behind other links' uploads. */
    private static final int UNCOUNTED_BYTES = 1 << 10;

    /** What the network wants to know of a link's progress. Called on the socket's thread. */
    interface Observer {
        /** The peer is who it says, if there is TLS to tell. */
        void admitted();

        void firstFrameCame();

        /** Before the first frame, one end would not have the other. */
        void refused(String reason);

        /** Before the first frame, the link was cut or fell silent. */
        void lost();
    }

    interface CertificateCheck {
        void requireStillGood(X509Certificate certificate) throws CertificateException;
    }

    private final Channel channel;
    private final Executor loop;
    private final SocketConnection connection;
    private final CertificateCheck certificateCheck;
    private final Observer observer;
    private final LinkFrames decoder;
    private List<LinkFrames.Whole> frames = new ArrayList<>();
    private int unreportedBytes;
    private int unseenReads;
    private boolean admitted;
    /** Whether frames are waiting for their turn to go to the loop. Nothing may overtake them. */
    private boolean awaitsTurn;

    private @Nullable Runnable reportEnd;
    private boolean spoken;
    private boolean hasLostFrame;
    private volatile @Nullable X509Certificate certificate;
    private @Nullable String failure;

    LinkChannelHandler(
            Channel channel,
            Executor loop,
            SocketConnection connection,
            CertificateCheck certificateCheck,
            Observer observer) {
        this.channel = channel;
        this.loop = loop;
        this.connection = connection;
        this.decoder = connection.decoder();
        this.certificateCheck = certificateCheck;
        this.observer = observer;
    }

    /** Joins the channel's pipeline, around the TLS handler if it has one. */
    void install() {
        channel.pipeline().addFirst(new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object message) {
                ByteBuf bytes = (ByteBuf) message;
                // A read that leaves room in its buffer has taken all that the socket had.
                boolean drained = bytes.isWritable();
                unreportedBytes += bytes.readableBytes();
                connection.rate().onRead(bytes.readableBytes());
                context.fireChannelRead(bytes);
                if (drained) {
                    connection.rate().onDrained(System.nanoTime(), decoder.isInsideFrame());
                }
                report();
            }
        });
        channel.pipeline().addLast(new FlushConsolidationHandler(16, true), this);
        loop.execute(() -> connection.opened(channel));
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        Runnable giveUp = () -> {
            if (!spoken) {
                lose("the peer said nothing in time");
            }
        };
        var timer = channel.eventLoop().schedule(giveUp, FIRST_FRAME_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        channel.closeFuture().addListener(_ -> timer.cancel(false));
        if (channel.pipeline().get(SslHandler.class) == null) {
            admit(null);
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event)
            throws SSLPeerUnverifiedException, CertificateException {
        if (event instanceof SslHandshakeCompletionEvent handshake && !handshake.isSuccess()) {
            if (failure == null && channel.isActive() && !connection.isClosed()) {
                channel.pipeline().addFirst(new LingeringClose());
            }
            Throwable cause = handshake.cause();
            if (TlsFailures.isOutage(cause)) {
                lose("the link was cut, or fell silent, before TLS was set up");
            } else {
                String preface = TlsFailures.explain(cause) == null ? "the TLS handshake failed: " : "";
                refuse(preface + describe(cause));
            }
        } else if (event instanceof SslHandshakeCompletionEvent) {
            var session = channel.pipeline().get(SslHandler.class).engine().getSession();
            var theirs = (X509Certificate) session.getPeerCertificates()[0];
            // Again, because a resumed session skips the handshake's own check.
            certificateCheck.requireStillGood(theirs);
            certificate = theirs;
            admit(Credentials.holderOf(theirs));
        }
    }

    /** Ends the link if the peer's certificate is no longer good. The next handshake tells it why. From any thread. */
    void reviewCertificate() {
        try {
            if (certificate instanceof X509Certificate admittedWith) {
                certificateCheck.requireStillGood(admittedWith);
            }
        } catch (CertificateException e) {
            channel.eventLoop().execute(() -> refuse(describe(e)));
        }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) throws IOException {
        if (admitted && failure == null) {
            decoder.decode(bytes, frames::add);
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        report();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (TlsFailures.isOutage(cause)) {
            lose(describe(cause));
        } else {
            refuse(describe(cause));
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        report();
        boolean mayLackTls = !spoken && certificate == null;
        String reason = Objects.requireNonNullElse(
                failure, mayLackTls ? "closed by the peer without a word: does it use --tls?" : "closed by the peer");
        reportEnd = () -> connection.ended(reason);
        report();
    }

    private void admit(@Nullable Signer proven) {
        admitted = true;
        String label = certificate == null ? "" : RevocationStore.labelOf(certificate);
        loop.execute(() -> connection.admitted(channel, proven, label));
        observer.admitted();
    }

    private void report() {
        if (!awaitsTurn && admitted && (unreportedBytes > 0 || !frames.isEmpty())) {
            reportFrames();
        }
        if (!awaitsTurn && reportEnd != null) {
            loop.execute(reportEnd);
            reportEnd = null;
        }
    }

    private void reportFrames() {
        if (!spoken && !frames.isEmpty()) {
            spoken = true;
            observer.firstFrameCame();
        }
        int byteCount = unreportedBytes;
        List<LinkFrames.Whole> complete = frames;
        unreportedBytes = 0;
        frames = new ArrayList<>();
        long frameBytes = complete.stream().mapToLong(LinkFrames.Whole::length).sum();
        Runnable inTurn = () -> channel.eventLoop().execute(() -> {
            awaitsTurn = false;
            handOver(byteCount, complete, frameBytes);
            report();
        });
        if (frameBytes <= UNCOUNTED_BYTES) {
            handOver(byteCount, complete, 0);
        } else if (connection.memory().mayHandOver(frameBytes, inTurn)) {
            handOver(byteCount, complete, frameBytes);
        } else {
            awaitsTurn = true;
            readOrPause();
        }
    }

    private void handOver(int byteCount, List<LinkFrames.Whole> complete, long countedBytes) {
        List<byte[]> taken = take(complete);
        // One word back for many reads, so that a quiet link wakes the socket's thread no more than it must.
        boolean last = ++unseenReads == MAX_UNSEEN_READS / 2;
        readOrPause();
        loop.execute(() -> {
            connection.received(byteCount, taken, () -> {
                if (last) {
                    channel.eventLoop().execute(this::loopCaughtUp);
                }
            });
            // Those that must wait for another turn are only a few reads' worth, and must hold up no other link.
            if (countedBytes > 0) {
                connection.memory().seen(countedBytes);
            }
        });
    }

    /** Once one has been lost, all that follow it are too. */
    private List<byte[]> take(List<LinkFrames.Whole> complete) {
        List<byte[]> taken = new ArrayList<>();
        for (LinkFrames.Whole frame : complete) {
            try {
                if (hasLostFrame || connection.isClosed()) {
                    frame.discard();
                } else {
                    taken.add(frame.take());
                }
            } catch (IOException e) {
                hasLostFrame = true;
                lose(describe(e));
            }
        }
        return taken;
    }

    private void loopCaughtUp() {
        unseenReads = 0;
        readOrPause();
    }

    private void readOrPause() {
        boolean pauses = awaitsTurn || unseenReads >= MAX_UNSEEN_READS;
        channel.config().setAutoRead(!pauses);
        if (pauses) {
            connection.rate().onPaused();
        }
    }

    private void refuse(String reason) {
        fail(reason, () -> observer.refused(reason));
    }

    private void lose(String reason) {
        fail(reason, observer::lost);
    }

    private void fail(String reason, Runnable ifBeforeFirstFrame) {
        if (failure == null && !spoken && !connection.isClosed()) {
            ifBeforeFirstFrame.run();
        }
        failure = Objects.requireNonNullElse(failure, reason);
        channel.close();
    }

    /** Cut short, since Netty quotes in full what a stranger sent. */
    static String describe(Throwable failure) {
        String message = TlsFailures.explain(failure) instanceof String plainer ? plainer : failure.getMessage();
        String text = Objects.requireNonNullElse(message, failure.getClass().getSimpleName())
                // Netty starts with the name and the code of the system call, which tell an operator nothing.
                .replaceFirst("^\\w+\\(\\.\\.\\) failed[^:]*: ", "");
        return text.substring(0, Math.min(text.length(), 200));
    }
}
