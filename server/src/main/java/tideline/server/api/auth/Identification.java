package tideline.server.api.auth;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tideline.server.api.auth.Tokens.Access;
import tideline.server.http.Problem;
import tideline.server.http.Request;

/** Says who has made one request, each time that it is asked, by the tokens and the users as they then are. */
public final class Identification implements Supplier<Caller> {
    private static final String BEARER = "Bearer ";

    private final Supplier<Tokens> tokens;
    private final UserDirectory users;
    private final Request request;
    private final @Nullable String ticket;
    private @Nullable Tokens identifiedBy;
    private Supplier<@Nullable Caller> caller = () -> null;

    /** @param ticket one that was given to a call which takes tickets */
    public Identification(Supplier<Tokens> tokens, UserDirectory users, Request request, @Nullable String ticket) {
        this.tokens = tokens;
        this.users = users;
        this.request = request;
        this.ticket = ticket;
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public Caller get() {
        Tokens latest = tokens.get();
        if (latest != identifiedBy) {
            caller = identify(latest);
            identifiedBy = latest;
        }
        if (caller.get() instanceof Caller known) {
            return known;
        }
        throw Problem.unauthorised(
                ticket == null
                        ? "Send a valid token, as 'Authorization: Bearer TOKEN'."
                        : "The ticket has expired, or is not this replica's. Get another from POST /v1/tickets.");
    }

    /** A user's token counts even where no token is needed, so that an application behaves the same on a laptop. */
    private Supplier<@Nullable Caller> identify(Tokens latest) {
        Caller anybody = latest.callerWithoutToken(request);
        if (ticket != null && (anybody == null || Tickets.namesUser(ticket))) {
            return holderOf(ticket, latest.tickets());
        }
        String header = request.header("Authorization");
        if (header == null || !header.regionMatches(true, 0, BEARER, 0, BEARER.length())) {
            return () -> anybody;
        }
        String secret = header.substring(BEARER.length()).strip();
        String hash = Tokens.hash(secret);
        if (latest.callerWith(hash) instanceof Caller inFile) {
            return () -> inFile;
        }
        Supplier<@Nullable UserToken> claim = () -> UserToken.of(secret);
        return UserToken.isMeant(secret) ? () -> users.callerWith(hash, claim) : () -> anybody;
    }

    private Supplier<@Nullable Caller> holderOf(String given, Tickets tickets) {
        if (!tickets.isValid(given)) {
            return () -> null;
        }
        if (Tickets.tokenOf(given) instanceof UserToken token) {
            return () -> users.callerWith(token.hash(), () -> token);
        }
        Caller reader = Caller.anonymous(Access.READ);
        return () -> reader;
    }
}
