package tideline.server.api.auth;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Locale;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tideline.record.Key;
import tideline.record.range.RangeSet;
import tideline.server.api.auth.Tokens.Access;
import tideline.server.http.Problem;
import tideline.server.http.Response;

/**
 * One request's right to go on. A request can wait for a day, and a feed for ever, so the right is checked not only on
 * arrival but after every wait, before anything is saved, and as an answer is sent. It notes what the request has been
 * allowed to read, and holds any new rights of the caller against that.
 */
public final class Authorisation {
    private final Supplier<Caller> identify;

    private Access needed;
    private RangeSet beingRead = RangeSet.NONE;
    private @Nullable Key keyBeingRead;
    private @Nullable Rights atStartOfStream;
    private @Nullable Caller admitted;

    /** @param identify says who is calling, by the latest tokens and users, or throws */
    public Authorisation(Supplier<Caller> identify, Access needed) {
        this.identify = identify;
        this.needed = needed;
    }

    /** Returns the caller. Costs next to nothing unless the tokens or the users have changed. */
    @SuppressWarnings("ReferenceEquality")
    public Caller require() {
        Caller caller = identify.get();
        if (caller != admitted) {
            check(caller.rights());
            admitted = caller;
        }

        return caller;
    }

    /** As of the last check. */
    public Caller caller() {
        return admitted == null ? require() : admitted;
    }

    /** For a request whose body turns out to ask for more than its route does. */
    public void raiseTo(Access more) {
        needed = more;
        check(require().rights());
    }

    public void requireReadable(Key key) {
        keyBeingRead = key;
        check(caller().rights());
    }

    public void requireReadable(RangeSet ranges) {
        beingRead = beingRead.isEmpty() ? ranges : beingRead.union(ranges);
        check(caller().rights());
    }

    /** The ranges that the answer covers. */
    public RangeSet beingRead() {
        return beingRead;
    }

    /** By the rights of the last check. */
    public void requireWritable(Key key) {
        if (!caller().rights().writable().contains(key)) {
            throw Problem.forbidden("Nothing was saved, because this user may not write " + quote(key) + ".");
        }
    }

    public boolean isWithdrawn() {
        try {
            require();
            return false;
        } catch (Problem _) {
            return true;
        }
    }

    /** The same answer, which ends once the token no longer allows it. An endless one ends once any right is taken away. */
    public Response guard(Response response) {
        if (response.isEndless()) {
            atStartOfStream = caller().rights();
        }

        return new Response(
                response.status(), response.headers(), out -> response.body().writeTo(new GuardedStream(out)));
    }

    private void check(Rights rights) {
        if (!rights.access().includes(needed)) {
            throw Problem.forbidden("Use a token with " + needed.name().toLowerCase(Locale.ROOT) + " access for this.");
        }
        if (keyBeingRead != null && !rights.readable().contains(keyBeingRead)) {
            throw Problem.forbidden("This user may not read " + quote(keyBeingRead) + ".");
        }
        if (!rights.readable().contains(beingRead)) {
            throw Problem.forbidden(
                    "This call reaches beyond the ranges that this user may read, which GET /v1/me lists."
                            + " A call that reads records can be narrowed to them with within=scope (--within-scope).");
        }
        if (atStartOfStream != null && !rights.include(atStartOfStream)) {
            throw Problem.forbidden("This user's rights have been narrowed. Open the stream again.");
        }
    }

    private static String quote(Key key) {
        return Problem.quote(key.collection() + "/" + key.id());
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
