package tideline.server.api.records;

import tideline.server.http.Problem;

/**
 * A point in one disk's series of idempotency records. The oldest records give way first, so a disk that still has the one
 * which was newest at the mark has all that came after it. Unlike a time, that holds across restarts and needs no clock.
 *
 * @param newest names that record, or is empty if there was none
 */
public record KeyMark(String diskId, String newest) {
    static final String HEADER = "Tideline-Key-Mark";

    public static KeyMark parse(String text) {
        if (!text.matches("[0-9a-f]{16}-([0-9a-f]{16}-[0-9]{1,19})?")) {
            throw Problem.badRequest(Problem.quote(text) + " is not a mark. Give one as /v1/deliveries returned it.");
        }
        return new KeyMark(text.substring(0, 16), text.substring(17));
    }

    public String text() {
        return diskId + "-" + newest;
    }
}
