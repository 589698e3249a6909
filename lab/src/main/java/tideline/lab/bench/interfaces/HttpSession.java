package tideline.lab.bench.interfaces;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import tideline.lab.bench.harness.BareClient;
import tideline.lab.fleet.Api.Answer;
import tideline.lab.measure.WrongResult;

/** Tideline's HTTP API over a bare socket. Like the other databases' drivers, it does not parse the records' bodies. */
final class HttpSession implements Database.Session {
    private static final String ASSETS = "/v1/records/assets";
    private static final String ID_START = "{\"id\":\"";
    private static final String COUNT_START = "{\"count\":";

    private final BareClient connection;
    private final boolean usesKeys;

    /** @param usesKeys whether each write has an {@code Idempotency-Key} */
    HttpSession(InetSocketAddress replica, boolean usesKeys) throws IOException {
        this.connection = new BareClient(replica);
        this.usesKeys = usesKeys;
    }

    @Override
    public String get(String id) throws IOException {
        return call("GET", ASSETS + "/" + id, "");
    }

    @Override
    public List<String> pageAfter(String id) throws IOException {
        return idsIn(call("GET", ASSETS + "?limit=" + Assets.PAGE + "&after=" + id, ""));
    }

    @Override
    public List<String> lastIds() throws IOException {
        return idsIn(query("'sort':[{'_id':'desc'}],'limit':" + Assets.TOP));
    }

    @Override
    public List<String> newest(int line) throws IOException {
        return idsIn(query("'selector':{'line':" + line + "},'sort':[{'seen_at':'desc'}],'limit':" + Assets.TOP));
    }

    @Override
    public long count() throws IOException {
        return countIn(query("'count':true"));
    }

    @Override
    public long countWorn(int line) throws IOException {
        return countIn(
                query("'count':true,'selector':{'line':" + line + ",'wear_um':{'$gte':" + Assets.WORN_UM + "}}"));
    }

    @Override
    public void setWear(String id, int wearUm) throws IOException {
        call("PATCH", ASSETS + "/" + id, "{\"wear_um\":" + wearUm + "}");
    }

    @Override
    public void close() throws IOException {
        connection.close();
    }

    String call(String method, String path, String json) throws IOException {
        String key = usesKeys ? "Idempotency-Key: " + UUID.randomUUID() + "\r\n" : "";
        Answer answer = connection.send(method, path, key, json.getBytes(UTF_8));
        WrongResult.unless(answer.status() == 200, "%s %s was answered %s", method, path, answer);
        return answer.body();
    }

    private String query(String members) throws IOException {
        return call("POST", "/v1/query", ("{'collection':'assets'," + members + "}").replace('\'', '"'));
    }

    private static long countIn(String answer) {
        return Long.parseLong(answer.substring(COUNT_START.length(), answer.indexOf(',')));
    }

    private static List<String> idsIn(String answer) {
        List<String> ids = new ArrayList<>();
        for (int at = answer.indexOf(ID_START); at >= 0; at = answer.indexOf(ID_START, at + 1)) {
            int start = at + ID_START.length();
            ids.add(answer.substring(start, answer.indexOf('"', start)));
        }
        return ids;
    }
}
