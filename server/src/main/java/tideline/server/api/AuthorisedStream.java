package tideline.server.api;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.function.Consumer;
import java.util.function.Supplier;
import tideline.server.http.Response;

/** Ends an answer once its token has been withdrawn. A change feed would otherwise serve a thief for as long as it liked. */
final class AuthorisedStream extends FilterOutputStream {
    private final Supplier<Tokens> tokens;
    private final Consumer<Tokens> admit;
    private Tokens admittedBy;

    private AuthorisedStream(OutputStream out, Supplier<Tokens> tokens, Tokens admittedBy, Consumer<Tokens> admit) {
        super(out);
        this.tokens = tokens;
        this.admittedBy = admittedBy;
        this.admit = admit;
    }

    /** @param admit throws if these tokens would not let the request in */
    static Response wrap(Response response, Supplier<Tokens> tokens, Tokens admittedBy, Consumer<Tokens> admit) {
        return new Response(
                response.status(),
                response.headers(),
                out -> response.body().writeTo(new AuthorisedStream(out, tokens, admittedBy, admit)));
    }

    @Override
    public void write(int oneByte) throws IOException {
        admitAgainIfChanged();
        out.write(oneByte);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        admitAgainIfChanged();
        out.write(bytes, offset, length);
    }

    @SuppressWarnings("ReferenceEquality")
    private void admitAgainIfChanged() {
        Tokens latest = tokens.get();
        if (latest != admittedBy) {
            admit.accept(latest);
            admittedBy = latest;
        }
    }
}
