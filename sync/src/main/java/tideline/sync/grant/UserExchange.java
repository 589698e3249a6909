package tideline.sync.grant;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;
import tideline.clock.ClockMap;
import tideline.sync.custody.PeerCustody;
import tideline.sync.host.Environment;
import tideline.sync.host.Scopes;
import tideline.sync.link.LinkFeature;
import tideline.sync.model.Role;
import tideline.sync.wire.GrantMessage;
import tideline.sync.wire.GrantMessage.Users;
import tideline.sync.wire.GrantMessage.UsersHeld;
import tideline.sync.wire.Message;
import tideline.sync.wire.Peer;

/** One link's part in {@link GrantedUsers}. A depot sends no writes until the holder has saved a list that is as new. */
public final class UserExchange implements LinkFeature {
    private static final int PART_BYTES = 256 << 10;
    private static final int MOST_LIST_BYTES = 64 << 20;
    private static final UsersHeld NO_LIST = new UsersHeld(0, ClockMap.EMPTY);

    private final Environment env;
    private final GrantedUsers users;
    private final Peer peer;
    private final ByteWriter received = new ByteWriter();
    private boolean hasAsked;
    private @Nullable UsersHeld question;
    /** A holder keeps only a part of a list that is not newer, so its digest goes on differing. */
    private long sentDigest;

    // The writes whose changes to users are in the last list that was sent, and in the one that the holder has saved.
    private ClockMap sentAsOf = ClockMap.EMPTY;
    private ClockMap savedAsOf = ClockMap.EMPTY;

    public UserExchange(Environment env, GrantedUsers users, Peer peer, PeerCustody custody) {
        this.env = env;
        this.users = users;
        this.peer = peer;
        if (!peer.grant().isAll()) {
            custody.awaitUsers(writes -> env.causalContext(savedAsOf).covers(writes));
        }
    }

    @Override
    public boolean on(Message.Tagged message) {
        if (message instanceof UsersHeld held && env.isDepot() && !peer.grant().isAll()) {
            question = held;
            savedAsOf = sentAsOf;
        } else if (message instanceof Users part && hasAsked) {
            take(part);
        }
        return message instanceof GrantMessage;
    }

    @Override
    public void pump() {
        if (!hasAsked
                && !env.isDepot()
                && peer.role() == Role.DEPOT
                && !Scopes.grant(env.host()).isAll()) {
            ask();
        }
        if (question != null) {
            answer(question);
        }
    }

    private void answer(UsersHeld held) {
        // A list that is up to date afterwards has every change among these.
        ClockMap applied = env.store().applied();
        if (!(users.madeFor(peer.grant()) instanceof GrantedUsers.Made made)) {
            return;
        }
        boolean differs = made.digest() != held.digest();
        boolean isNewer = differs && env.causalContext(made.shown()).covers(held.asOf());
        if (isNewer || (differs && made.digest() != sentDigest)) {
            question = null;
            sentDigest = made.digest();
            sentAsOf = applied;
            send(made.list().written().toBytes(), isNewer);
        } else {
            savedAsOf = applied;
        }
    }

    private void ask() {
        hasAsked = true;
        peer.send(users.held() instanceof UserList held ? new UsersHeld(held.digest(), held.asOf()) : NO_LIST);
    }

    private void send(byte[] list, boolean isNewer) {
        for (int from = 0; from < list.length; from += PART_BYTES) {
            int to = Math.min(list.length, from + PART_BYTES);
            peer.send(new Users(Arrays.copyOfRange(list, from, to), to == list.length, isNewer));
        }
    }

    private void take(Users part) {
        MalformedException.unless(received.raw(part.part()).size() <= MOST_LIST_BYTES, "too many users");
        if (part.isLast()) {
            UserList list = UserList.readFrom(new ByteReader(received.toBytes()));
            received.clear();
            users.replace(
                    !part.isNewer() && users.held() instanceof UserList held ? list.sharedWith(held) : list, this::ask);
        }
    }
}
