package tideline.server.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * Speaks HTTP/1.1 on the channels that it is given, within bounded memory.
 *
 * <p>At the bound on connections, the one that has been idle longest makes room, so that holding sockets open locks
 * nobody out. If all are busy, newcomers wait in the kernel's backlog.
 */
@SuppressWarnings("FutureReturnValueIgnored") // a failed write or close ends the channel, which is noticed
public final class HttpService {
    private final Handler handler;
    private final int maxConnections;
    private final BodyBudget budget;
    private final Map<Channel, Conversation> conversations = new ConcurrentHashMap<>();
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

    public HttpService(Handler handler, int maxConnections, long bodyBudgetBytes) {
        this.handler = handler;
        this.maxConnections = maxConnections;
        this.budget = new BodyBudget(bodyBudgetBytes);
    }

    /** Takes over a newly accepted channel. Called on that channel's thread. */
    public void serve(Channel channel) {
        channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        if (conversations.size() >= maxConnections && !dismissIdlest()) {
            channel.parent().config().setAutoRead(false);
        }
        var conversation = new Conversation(channel, handler, budget);
        conversations.put(channel, conversation);
        threads.execute(() -> {
            try {
                conversation.run();
            } finally {
                conversations.remove(channel);
                channel.parent().config().setAutoRead(true);
            }
        });
    }

    public int connectionCount() {
        return conversations.size();
    }

    /** Closes each connection as it falls idle, and the rest when the grace is over. Stop accepting first. */
    public void drain(Duration grace) throws InterruptedException {
        threads.shutdown();
        long deadline = System.nanoTime() + grace.toNanos();
        do {
            conversations.values().stream()
                    .filter(conversation -> conversation.idleSinceNanos() != Conversation.BUSY)
                    .forEach(Conversation::hangUp);
        } while (!threads.awaitTermination(20, TimeUnit.MILLISECONDS) && System.nanoTime() - deadline < 0);
        conversations.keySet().forEach(Channel::close);
    }

    /** Whether every handler has returned since {@link #drain}, so that what they use can be closed. */
    public boolean awaitSilence(Duration timeout) throws InterruptedException {
        return threads.awaitTermination(timeout.toMillis(), TimeUnit.MILLISECONDS);
    }

    private boolean dismissIdlest() {
        var idlest = conversations.entrySet().stream()
                .filter(entry -> entry.getKey().isOpen() && entry.getValue().idleSinceNanos() != Conversation.BUSY)
                .min(Comparator.comparingLong(entry -> entry.getValue().idleSinceNanos()));
        idlest.ifPresent(entry -> entry.getKey().close());
        return idlest.isPresent();
    }
}
