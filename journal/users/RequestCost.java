// A depot's CPU time for a request with a user's token, against one with an anonymous token. It starts its own depot.
// The kinds of token take turns in short rounds, so that whatever else the machine does falls on all alike.
//     java journal/users/RequestCost.java ROUNDS GET PUT

static final String ADMIN = "0123456789abcdef".repeat(3);
static final int USERS = 25_000;
static final int CLIENTS = 16;
static final int REQUESTS = 25_000;

final List<Client> clients = new ArrayList<>();

record Client(OutputStream out, BufferedReader in) {
    String call(String method, String path, String token, String body) throws IOException {
        out.write((method + " " + path + " HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer " + token
                + "\r\nContent-Length: " + body.length() + "\r\n\r\n" + body).getBytes());
        String status = in.readLine();
        while (!in.readLine().isEmpty()) {}
        String answer = in.readLine();
        if (!status.contains(" 200 ")) {
            throw new IOException(status + answer);
        }
        return answer;
    }
}

interface Step {
    void take(Client client, int number) throws IOException;
}

void main(String[] args) throws Exception {
    Path folder = Files.createTempDirectory("request-cost");
    Files.writeString(folder.resolve("tokens"), "admin " + ADMIN);
    Process depot = new ProcessBuilder("bin/tideline", "serve", "--name=depot-1", "--role=depot", "--new-fleet",
                    "--http=127.0.0.1:0", "--listen=127.0.0.1:0", "--data=" + folder + "/data", "--tokens=" + folder + "/tokens")
            .redirectError(ProcessBuilder.Redirect.DISCARD).start();
    try {
        int port = Integer.parseInt(depot.inputReader().readLine().replaceAll(".*http=\\S+:(\\d+).*", "$1"));
        while (clients.size() < CLIENTS) {
            var socket = new Socket("127.0.0.1", port);
            clients.add(new Client(socket.getOutputStream(), new BufferedReader(new InputStreamReader(socket.getInputStream()))));
        }
        measure(depot, makeUsers(), Integer.parseInt(args[0]), List.of(args).subList(1, args.length));
    } finally {
        depot.destroyForcibly().waitFor();
        new ProcessBuilder("rm", "-r", folder.toString()).start().waitFor();
    }
}

String[] makeUsers() throws Exception {
    String[] tokens = new String[USERS];
    inParallel(USERS, (client, user) -> {
        String rights = "{\"read\":[\"alerts\",\"assets/A%1$03d\"],\"write\":[\"defects/D\",\"notes/N%1$03d\"]}".formatted(user % 400);
        client.call("PUT", "/v1/users/crew-" + user, ADMIN, rights);
        tokens[user] = client.call("POST", "/v1/users/crew-" + user + "/tokens", ADMIN, "").split("\"")[7];
        client.call("PUT", "/v1/records/defects/D" + user, tokens[user], "{\"severity\":3}");
    });
    return tokens;
}

void measure(Process depot, String[] tokens, int rounds, List<String> methods) throws Exception {
    List<String> kinds = List.of("anonymous", "one user", "25,000 users", "anonymous again");
    for (String method : methods) {
        double[][] micros = new double[kinds.size()][rounds];
        for (int round = -3; round < rounds; round++) {
            for (int turn = 0; turn < kinds.size(); turn++) {
                int kind = Math.floorMod(turn + round, kinds.size());
                Duration before = depot.info().totalCpuDuration().orElseThrow();
                inParallel(method.equals("GET") ? 2 * REQUESTS : REQUESTS, (client, i) -> client.call(
                        method,
                        "/v1/records/defects/D" + i % USERS,
                        kind % 3 == 0 ? ADMIN : tokens[kind == 1 ? 0 : i * 7_919 % USERS],
                        method.equals("GET") ? "" : "{\"severity\":4}"));
                long nanos = depot.info().totalCpuDuration().orElseThrow().minus(before).toNanos();
                micros[kind][Math.max(0, round)] = nanos / 1e3 / (method.equals("GET") ? 2 * REQUESTS : REQUESTS);
            }
        }
        for (int kind = 0; kind < kinds.size(); kind++) {
            Arrays.sort(micros[kind]);
            double middle = Arrays.stream(micros[kind], rounds / 4, rounds - rounds / 4).average().orElseThrow();
            IO.println("%s, %s: %.1f us".formatted(method, kinds.get(kind), middle));
        }
    }
}

void inParallel(int count, Step step) throws Exception {
    var next = new AtomicInteger();
    try (var threads = Executors.newCachedThreadPool()) {
        for (Future<Object> done : threads.invokeAll(clients.stream().<Callable<Object>>map(client -> () -> {
            for (int i = next.getAndIncrement(); i < count; i = next.getAndIncrement()) {
                step.take(client, i);
            }
            return null;
        }).toList())) {
            done.get();
        }
    }
}
