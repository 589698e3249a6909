package tideline.server.net;

import io.netty.channel.Channel;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Connections that are keeping us waiting, and holding memory meanwhile. At the bound the one that has done so longest
 * is closed, rather than the newest refused, so that stalling on purpose locks nobody out. For any thread.
 */
@SuppressWarnings("FutureReturnValueIgnored") // a failed close needs no more doing
public final class Crowd {
    private final int limit;
    private final SequencedSet<Channel> channels = new LinkedHashSet<>();

    public Crowd(int limit) {
        this.limit = limit;
    }

    public synchronized void join(Channel channel) {
        channels.add(channel);
        if (channels.size() > limit) {
            channels.removeFirst().close();
        }
    }

    public synchronized void leave(Channel channel) {
        channels.remove(channel);
    }
}
