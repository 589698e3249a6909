package tideline.base.budget;

import java.util.Locale;

/**
 * Every limit on what a client sends. A valid write of a record is refused only by a full disk. Anything else gets a
 * small limit here, in preference to machinery that would cope with more. A test holds this table to docs/limits.md.
 */
public enum Limit {
    REQUEST_LINE_BYTES(16 << 10, 414, "A request line may have %s bytes. Shorten it."),
    HEADER_BYTES(16 << 10, 431, "A request's headers may have %s bytes. Send fewer."),
    HEADERS(100, 431, "A request may have %s headers. Send fewer."),

    ENTITY_TAGS(16, 400, "If-Match may list %s ETags. Send fewer."),
    CONDITIONAL_RECORD_BYTES(
            32 << 20,
            413,
            "The records that one request puts conditions on may hold %s bytes, with 80 more for each field."
                    + " Split the request, or leave out the condition."),
    HEAVY_CONDITIONAL_WRITES(
            128,
            503,
            "This replica has %s requests under way whose conditions cover many or large records."
                    + " Try again, or split the request."),

    QUERY_BYTES(256 << 10, 413, "A query may have %s bytes. Split it."),
    QUERY_VALUES(40_000, 400, "A query may hold %s JSON values. Split it."),
    QUERY_DEPTH(64, 400, "JSON in a query may be nested %s deep. Flatten it."),
    QUERY_CONDITIONS(256, 400, "A selector may have %s conditions. Use $in for a list of values."),
    REGEX_SIZE(
            2_000,
            400,
            "A selector's patterns may have a size of %s between them, with counted repeats written out."
                    + " Shorten them, or repeat less."),
    PATH_PARTS(64, 400, "A field's path may have %s parts. Shorten it."),
    SORT_FIELDS(8, 400, "A query may sort by %s fields. Sort by fewer."),
    BOOKMARK_VALUE_BYTES(
            4 << 10,
            409,
            "A bookmark holds sort values of up to %s bytes. This one only names its record, which has since"
                    + " changed. Start again from the first page."),

    INDEXES(16, 400, "A fleet may have %s indexes. Drop one first."),
    INDEX_FIELDS(8, 400, "An index may have %s fields. Give fewer."),
    INDEX_DEFINITION_BYTES(16 << 10, 413, "An index's definition may have %s bytes. Use shorter names."),

    USER_BYTES(16 << 10, 413, "A user or a role may have %s bytes. Give fewer ranges."),
    USER_RANGES(256, 400, "A user or a role may read %s ranges, and write as many. Give wider ones."),
    DELIVERY_TAGS(2_000, 400, "A question about deliveries may have %s tags. Ask in several."),
    DELIVERY_KEYS(32, 400, "A question about deliveries may have %s keys, and as many files. Ask in several."),
    USER_ROLES(16, 400, "A user may have %s roles. Combine some."),
    USER_TOKENS(1_000, 409, "A user may have %s tokens. Revoke some."),

    RULED_COLLECTIONS(256, 409, "A fleet may have rules for %s collections. Clear some first."),
    RULES_BYTES(64 << 10, 413, "A collection's rules may have %s bytes. Shorten the schema."),
    SCHEMA_REGEX_SIZE(20_000, 400, "A schema's patterns may have a size of %s between them. Use fewer."),
    SCHEMA_DEPTH(
            200,
            422,
            "A check may be inside %s parts of a schema at once. Flatten the record, or mend a $ref that loops."),
    SCHEMA_NUMBER_DIGITS(1_000, 422, "A schema can check numbers of up to %s digits, written out. Use a string."),
    RULED_RECORD_BYTES(
            2 << 20,
            413,
            "A write that is checked against its record needs that record, with its conflicts, to be within %s bytes."
                    + " Use smaller records."),
    RULE_CHECK_SECONDS(
            3,
            422,
            "Checking one request against its rules may take %s seconds of processor time."
                    + " Split the request, or simplify the schema."),

    UPDATE_CHANGES(50_000, 413, "A request may make %s changes to counters and sets. Split it."),
    UPDATED_NAME_BYTES(256, 400, "The name of a counter or a set may have %s bytes. Shorten it."),
    SET_BYTES(
            1 << 20,
            409,
            "The elements that were added to a set may hold %s bytes, with 16 more for each."
                    + " Pull some, or use a record for each."),
    COUNTER_SOURCES(100_000, 409, "A counter may be changed by %s runs of replicas. Go on in another field or record."),

    SYNC_BYTES(1 << 20, 413, "The request for a sync may have %s bytes. Send its checkpoint unchanged."),
    SYNC_RANGES(256, 400, "A sync may have %s ranges. Give wider ones."),

    READS(
            3_136,
            503,
            "This replica has all the reads under way that it can take, which is at most %s. Try again, or try another replica."),
    WAITING_READS(1_024, 503, "This replica has %s reads that wait_for something. Try again, or try another replica."),
    LARGE_QUERIES(16, 503, "This replica has %s queries of over 72 KiB under way. Try again, or split the query."),
    FEEDS(2_048, 503, "This replica serves at most %s change feeds and live queries at once. Try later."),
    LIVE_QUERIES(2_048, 503, "This replica serves at most %s live queries and change feeds at once. Try later."),
    SYNCS(1_024, 503, "This replica serves %s syncs at once. Try later, or try another replica."),
    UPLOADS(256, 503, "This replica takes %s files at once. Try again."),
    COPYING_WRITE_BYTES(
            256 << 10,
            413,
            "A user's write that copies a file from another record may have %s bytes. Patch that field by itself."),
    REFERENCE_SEARCHES(32, 503, "This replica is checking %s writes that copy a file from another record. Try again."),
    WEBSOCKET_PINGS(10, 1008, "A WebSocket may send %s pings a second.");

    private final int max;
    private final int status;
    private final String advice;

    Limit(int max, int status, String advice) {
        this.max = max;
        this.status = status;
        this.advice = advice;
    }

    /** Inclusive. */
    public int max() {
        return max;
    }

    /** The HTTP status of a refusal: 503 if the same request may succeed later, and otherwise a 4xx. For a WebSocket, its close code. */
    public int status() {
        return status;
    }

    /** What a client that has passed the limit is told. */
    public String explanation() {
        return advice.formatted(String.format(Locale.ROOT, "%,d", max)) + " (The limit is '" + this + "'.)";
    }

    /** @throws LimitExceededException if the amount is over the limit */
    public void require(long amount) {
        if (amount > max) {
            throw new LimitExceededException(this);
        }
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
