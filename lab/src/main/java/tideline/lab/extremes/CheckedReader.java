package tideline.lab.extremes;

import static tideline.lab.extremes.ListingCheck.enter;
import static tideline.lab.extremes.ListingCheck.text;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import tideline.lab.fleet.Api;
import tideline.lab.measure.WrongResult;
import tideline.query.index.IndexDefinition;

/** One client of one replica. Each method makes a call, and holds all of the answer against what was written. */
record CheckedReader(Api replica, List<LoadWriter> writers, UnaryOperator<InputStream> pace) {
    private static final JsonFactory JSON = JsonFactory.builder()
            .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
            .build();

    void get(LoadWriter writer, int record) throws IOException, InterruptedException {
        var listing = new ListingCheck(writer, replica, record);
        HttpResponse<InputStream> answer = replica.allowingPartial()
                .open("/v1/records/" + writer.load().collection(record) + "/" + Load.id(record));
        boolean restoring = answer.headers().allValues("Tideline-State").contains("restoring");
        try (JsonParser json = JSON.createParser(pace.apply(answer.body()))) {
            json.nextToken();
            if (answer.statusCode() == 200) {
                listing.addRecord(json);
            } else {
                WrongResult.unless(answer.statusCode() == (restoring ? 503 : 404), "a GET got %s", answer);
            }
        }
        listing.finish(record + 1);
    }

    void scan(LoadWriter writer, int first, int limit) throws IOException, InterruptedException {
        Load load = writer.load();
        var listing = new ListingCheck(writer, replica, first);
        String path = "/v1/records/" + load.collection(first) + "?limit=" + limit + "&after=" + Load.id(first - 1);
        try (JsonParser json = open(first == 0 ? path.replaceFirst("&.*", "") : path)) {
            int count = addRecords(json, listing);
            String next = text(json, "next");
            boolean isLast = json.currentToken() == JsonToken.VALUE_NULL;
            WrongResult.unless(
                    isLast ? count <= limit : count == limit && next.equals(Load.id(listing.lastRecord())),
                    "%s gave %d records, and next=%s",
                    path,
                    count,
                    next);
            listing.finish(!isLast ? 0 : load.collectionEach() ? first + 1 : load.records());
        }
    }

    /** Asks for every record by a condition that the load's index serves, if it is ready. */
    void query(LoadWriter writer) throws IOException, InterruptedException {
        Load load = writer.load();
        var listing = new ListingCheck(writer, replica, 0);
        String query = "{\"collection\":\"%s\",\"selector\":{\"%s\":{\"$gte\":0}},\"limit\":1000}"
                .formatted(load.collection(0), ReadWindow.ROUND);
        InputStream answer = replica.allowingPartial().post("/v1/query", query.getBytes(StandardCharsets.UTF_8));
        try (JsonParser json = JSON.createParser(pace.apply(answer))) {
            addRecords(json, listing);
            enter(json, "bookmark");
            boolean isLast = json.currentToken() == JsonToken.VALUE_NULL;
            listing.finish(!isLast ? 0 : load.collectionEach() ? 1 : load.records());
        }
    }

    void export() throws IOException, InterruptedException {
        Map<String, ListingCheck> listings = listAll();
        try (JsonParser json = open("/v1/export")) {
            while (json.nextToken() != null) {
                String collection = text(json, "collection");
                if (collection.equals(IndexDefinition.COLLECTION)) {
                    ListingCheck.skipRest(json);
                } else {
                    listingOf(collection, listings).addRecord(json);
                }
            }
        }
        writers.forEach(writer ->
                listingOf(writer.load().name(), listings).finish(writer.load().records()));
    }

    void collections() throws IOException, InterruptedException {
        Map<String, ListingCheck> listings = listAll();
        try (JsonParser json = open("/v1/collections")) {
            json.nextToken();
            enter(json, "collections");
            while (json.nextTextValue() instanceof String name) {
                if (name.contains("-") && !name.equals(IndexDefinition.COLLECTION)) {
                    listingOf(name, listings).addName(Load.recordOf(name.substring(name.indexOf('-') + 1)));
                } else {
                    listings.remove(name);
                }
            }
        }
        // A shared collection that is listed says too little to check, and has been taken out.
        for (LoadWriter writer : writers) {
            if (listings.get(writer.load().name()) instanceof ListingCheck listing) {
                listing.finish(writer.load().records());
            }
        }
    }

    void conflicts() throws IOException, InterruptedException {
        WrongResult.unless(
                replica.allowingPartial()
                        .get("/v1/conflicts")
                        .json()
                        .required("records")
                        .isEmpty(),
                "there are conflicts");
    }

    /** Follows a collection from the start of the log, as far as the replica is known to have it. */
    void feed(LoadWriter writer) throws IOException, InterruptedException {
        Load load = writer.load();
        long wanted = writer.shownAt(replica);
        int stride = load.collectionEach() ? load.records() : 1;
        InputStream events = pace.apply(
                replica.allowingPartial().stream("/v1/changes?from=oldest&collection=" + load.collection(0)));
        try (var lines = new BufferedReader(new InputStreamReader(events, StandardCharsets.ISO_8859_1))) {
            for (long edit = 0; edit < wanted; ) {
                String line = lines.readLine();
                WrongResult.unless(line != null && !line.equals("event: reset"), "a feed ended with %s", line);
                if (line != null && line.startsWith("data: {\"op\"")) {
                    checkChange(load, edit, line.substring("data: ".length()));
                    edit += stride;
                }
            }
        }
    }

    /** Reads a page up to the end of its records, and returns how many there were. */
    private static int addRecords(JsonParser page, ListingCheck listing) throws IOException {
        page.nextToken();
        enter(page, "records");
        int count = 0;
        for (; page.nextToken() == JsonToken.START_OBJECT; count++) {
            listing.addRecord(page);
        }
        return count;
    }

    private static void checkChange(Load load, long edit, String change) throws IOException {
        int record = (int) (edit % load.records());
        int round = (int) (edit / load.records());
        try (JsonParser json = JSON.createParser(change)) {
            json.nextToken();
            List<String> found = List.of(text(json, "op"), text(json, "collection"), text(json, "id"));
            List<String> wanted = List.of(load.op(round), load.collection(record), Load.id(record));
            WrongResult.unless(found.equals(wanted), "a feed gave %s in place of %s", found, wanted);
            if (!load.op(round).equals("delete")) {
                enter(json, "body");
                WrongResult.unless(ReadWindow.readRound(json) == round, "a feed gave the wrong round for %s", found);
                ReadWindow.readFields(load, record, round, round, json);
            }
        }
    }

    private Map<String, ListingCheck> listAll() {
        Map<String, ListingCheck> listings = new HashMap<>();
        writers.forEach(writer -> listings.put(writer.load().name(), new ListingCheck(writer, replica, 0)));
        return listings;
    }

    private static ListingCheck listingOf(String collection, Map<String, ListingCheck> listings) {
        int dash = collection.indexOf('-');
        return Objects.requireNonNull(listings.get(dash < 0 ? collection : collection.substring(0, dash)), collection);
    }

    private JsonParser open(String path) throws IOException, InterruptedException {
        return JSON.createParser(pace.apply(replica.allowingPartial().stream(path)));
    }
}
