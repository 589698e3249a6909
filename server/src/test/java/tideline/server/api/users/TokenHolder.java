package tideline.server.api.users;

import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import tideline.record.range.Scope;
import tideline.server.Config.Security;
import tideline.server.TestServer;
import tideline.server.TestServer.Answer;
import tideline.server.api.auth.UserToken;
import tideline.sync.model.Role;

/** Somebody who calls one replica with one token. */
record TokenHolder(TestServer replica, String token) {
    static final String ADMIN = "admin-0123456789abcdef";
    static final String WRITER = "write-0123456789abcdef";

    /** Starts a replica that takes the two tokens above. */
    static TestServer start(Path dir, String name, String... peers) throws Exception {
        return start(dir, name, Scope.ALL, peers);
    }

    static TestServer start(Path dir, String name, Scope scope, String... peers) throws Exception {
        Path tokens = Files.write(dir.resolve(name + ".tokens"), List.of("admin " + ADMIN, "write " + WRITER));
        Role role = name.startsWith("depot") ? Role.DEPOT : Role.TRAIN;
        return new TestServer(TestServer.config(dir, name, role, new Security(null, false, tokens, false), peers)
                .withScope(scope));
    }

    static TokenHolder adminOf(TestServer replica) {
        return new TokenHolder(replica, ADMIN);
    }

    TokenHolder at(TestServer other) {
        return new TokenHolder(other, token);
    }

    /** Single quotes in the body stand for double ones. */
    Answer call(String method, String path, String body, String... headers) throws Exception {
        String[] all = Stream.concat(Stream.of("Authorization", "Bearer " + token), Stream.of(headers))
                .toArray(String[]::new);
        return replica.call(method, path, body.replace('\'', '"'), all);
    }

    Answer get(String path) throws Exception {
        return call("GET", path, "");
    }

    Answer put(String path, String body) throws Exception {
        return call("PUT", path, body);
    }

    void await(String tag) throws Exception {
        get("/v1/me?timeout=60s&wait_for=" + tag).expect(200);
    }

    TokenHolder makeUser(String name, String rights) throws Exception {
        put("/v1/users/" + name, rights).expect(200);
        return issueToken(name);
    }

    TokenHolder issueToken(String name) throws Exception {
        return new TokenHolder(
                replica,
                call("POST", "/v1/users/" + name + "/tokens", "")
                        .expect(200)
                        .json()
                        .get("token")
                        .asText());
    }

    String tokenId() {
        return UserToken.of(token).id();
    }

    String ticket() throws Exception {
        return call("POST", "/v1/tickets", "").expect(200).json().get("ticket").asText();
    }

    Listener listen(String path) throws Exception {
        return Listener.overHttp(HttpRequest.newBuilder(replica.uri(path)).header("Authorization", "Bearer " + token));
    }
}
