package tideline.server.api.auth;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tideline.server.api.auth.Tokens.Access;
import tideline.server.http.Problem;
import tideline.server.http.Response;

/**
 * One request's right to go on. A request can wait for a day, and a feed for ever, so the right is checked not only on
 * arrival but after every wait, before anything is saved, and as an answer is sent.
 */
public final class Authorisation {
    private final Supplier<Tokens> tokens;
    private final BiConsumer<Tokens, Access> admit;
    private Access needed;
    private @Nullable Tokens admittedBy;

    /** @param admit throws if these tokens would not let the request in */
    public Authorisation(Supplier<Tokens> tokens, Access needed, BiConsumer<Tokens, Access> admit) {
        this.needed = needed;
        this.tokens = tokens;
        this.admit = admit;
    }

    /** Costs next to nothing unless the tokens have changed. */
    @SuppressWarnings("ReferenceEquality")
    public void require() {
        Tokens latest = tokens.get();
        if (latest != admittedBy) {
            admit.accept(latest, needed);
            admittedBy = latest;
        }
    }

    /** For a request whose body turns out to ask for more than its route does. */
    public void raiseTo(Access more) {
        needed = more;
        admittedBy = null;
        require();
    }

    public boolean isWithdrawn() {
        try {
            require();
            return false;
        } catch (Problem _) {
            return true;
        }
    }

    /** The same answer, which ends once the token has been withdrawn. */
    public Response guard(Response response) {
        return new Response(
                response.status(), response.headers(), out -> response.body().writeTo(new GuardedStream(out)));
    }

    private final class GuardedStream extends FilterOutputStream {
        GuardedStream(OutputStream out) {
            super(out);
        }

        @Override
        public void write(int oneByte) throws IOException {
            require();
            out.write(oneByte);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            require();
            out.write(bytes, offset, length);
        }
    }
}
