package tideline.lab.extremes;

import com.fasterxml.jackson.core.JsonParser;
import java.io.IOException;
import tideline.lab.fleet.Api;
import tideline.lab.measure.WrongResult;

/** Checks the part of one answer that lists some of a load's records in order. Begin it before asking. */
final class ListingCheck {
    private final LoadWriter writer;
    private final Api replica;
    private final ReadWindow window;
    private int next;

    /** @param first the first record that the answer should have, if it exists */
    ListingCheck(LoadWriter writer, Api replica, int first) {
        this.writer = writer;
        this.replica = replica;
        this.window = new ReadWindow(writer.load(), writer.shownAt(replica));
        this.next = first;
    }

    /** Reads a record's members, from its id to the end of its object. */
    void addRecord(JsonParser json) throws IOException {
        int record = skipTo(Load.recordOf(text(json, "id")));
        enter(json, "body");
        window.present(record, json);
        text(json, "tag");
        enter(json, "conflicts");
        WrongResult.unless(json.nextFieldName() == null, "one writer's records have conflicts");
        String member = json.nextFieldName();
        if ("written_at_millis".equals(member)) {
            WrongResult.unless(json.nextLongValue(0) > 0, "a record has no time of writing");
            member = json.nextFieldName();
        }
        WrongResult.unless(member == null, "a record has a member too many");
    }

    /** For an answer that shows only that a record exists. */
    void addName(int record) {
        window.present(skipTo(record));
    }

    int lastRecord() {
        return next - 1;
    }

    /** @param until exclusive: the answer should have every record before this that exists */
    void finish(int until) {
        window.absent(next, until);
        writer.noteShownAt(replica, window.requireEarliest(writer.sent()));
    }

    /** Steps to the end of the object that the parser is in. */
    static void skipRest(JsonParser json) throws IOException {
        while (json.nextFieldName() != null) {
            json.nextToken();
            json.skipChildren();
        }
    }

    static String text(JsonParser json, String member) throws IOException {
        enter(json, member);
        return json.getText();
    }

    /** Steps to the start of the next member's value. */
    static void enter(JsonParser json, String member) throws IOException {
        WrongResult.unless(member.equals(json.nextFieldName()), "expected %s, not %s", member, json.currentName());
        json.nextToken();
    }

    private int skipTo(int record) {
        WrongResult.unless(record >= next, "record %d is out of order", record);
        window.absent(next, record);
        next = record + 1;
        return record;
    }
}
