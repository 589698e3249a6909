package tideline.server.api.call;

import java.io.IOException;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.server.api.auth.Tokens.Access;
import tideline.server.http.Problem;
import tideline.server.http.RequestTarget;
import tideline.server.http.Response;

/** One call of the API. In its path, {@code *} stands for any one segment. */
public record Route(String method, List<String> path, Access access, List<String> parameters, Action action) {
    private static final List<String> ONE_RECORD = List.of("v1", "records", "*", "*");

    public interface Action {
        Response answer(Call call) throws IOException;
    }

    /** @param signature such as {@code GET /v1/records/*?limit&after}, which lists the parameters that it takes */
    public static Route of(String signature, Access access, Action action) {
        String[] parts = signature.split(" /|\\?", -1);
        List<String> parameters = parts.length > 2 ? List.of(parts[2].split("&")) : List.of();
        return new Route(parts[0], List.of(parts[1].split("/", -1)), access, parameters, action);
    }

    public boolean isAt(List<String> segments) {
        if (segments.size() != path.size()) {
            return false;
        }
        for (int i = 0; i < path.size(); i++) {
            if (!path.get(i).equals("*") && !path.get(i).equals(segments.get(i))) {
                return false;
            }
        }
        return true;
    }

    /** Whether it leaves the data as it is. */
    public boolean isRead() {
        return method.equals("GET") || access == Access.READ;
    }

    /** Only a record and its files have ETags, and their calls check their conditions themselves. */
    public boolean isOfOneRecord() {
        return Collections.indexOfSubList(path, ONE_RECORD) == 0;
    }

    /** A ticket opens only the calls that list it. */
    public @Nullable String ticketIn(RequestTarget target) {
        return parameters.contains("ticket") ? target.parameter("ticket") : null;
    }

    /** A misspelt {@code wait_for} or {@code merge} that was passed over in silence would give a wrong answer. */
    public void requireKnownParameters(Call call) {
        for (String name : call.target().query().keySet()) {
            if (!parameters.contains(name)) {
                throw Problem.badRequest("Leave out " + Problem.quote(name) + ": this call takes " + parameters + ".");
            }
        }
    }
}
