package tideline.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One write to be made, in the shape of a batch line. Start from {@link #put}, {@link #patch}, {@link #update} or {@link #delete}.
 *
 * @param nulls the fields that a patch sets to null, where it would otherwise remove them
 * @param resolves the conflicting values that this write settles
 * @param ifMatch the ETag that the record must have, or {@code *} for any
 * @param ifNoneMatch {@code *} if the record must not exist
 * @param replaces see {@link #replacing}
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Edit(
        Op op,
        String collection,
        String id,
        @Nullable Json body,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> nulls,
        Merge merge,
        List<Tag> resolves,
        @JsonProperty("if_match") @Nullable String ifMatch,
        @JsonProperty("if_none_match") @Nullable String ifNoneMatch,
        @Nullable List<Tag> replaces) {
    public enum Op {
        @JsonProperty("put")
        PUT,
        @JsonProperty("patch")
        PATCH,
        @JsonProperty("delete")
        DELETE,
        /** Its body has the operators of an {@link Update}. */
        @JsonProperty("update")
        UPDATE
    }

    /** What becomes of a value that another replica wrote to the same field meanwhile. */
    public enum Merge {
        /** Both survive, one of them as a conflict. */
        @JsonProperty("keep")
        KEEP,
        /** The newer one hides the older for good. */
        @JsonProperty("latest")
        LATEST
    }

    public Edit {
        nulls = List.copyOf(nulls);
        resolves = List.copyOf(resolves);
        replaces = replaces == null ? null : List.copyOf(replaces);
        if (ifMatch != null && ifNoneMatch != null) {
            throw new IllegalArgumentException("an edit takes one condition: that its record is unchanged, or absent");
        }
    }

    public Edit(
            Op op,
            String collection,
            String id,
            @Nullable Json body,
            List<String> nulls,
            Merge merge,
            List<Tag> resolves,
            @Nullable String ifMatch,
            @Nullable String ifNoneMatch) {
        this(op, collection, id, body, nulls, merge, resolves, ifMatch, ifNoneMatch, null);
    }

    public Edit(
            Op op,
            String collection,
            String id,
            @Nullable Json body,
            Merge merge,
            List<Tag> resolves,
            @Nullable String ifMatch,
            @Nullable String ifNoneMatch) {
        this(op, collection, id, body, List.of(), merge, resolves, ifMatch, ifNoneMatch);
    }

    /** Sets the body's fields and removes all others. */
    public static Edit put(String collection, String id, Object body) {
        return new Edit(Op.PUT, collection, id, Json.of(body), Merge.KEEP, List.of(), null, null);
    }

    /** Sets the given fields, and removes those given as null. */
    public static Edit patch(String collection, String id, Object fields) {
        return new Edit(Op.PATCH, collection, id, Json.of(fields), Merge.KEEP, List.of(), null, null);
    }

    /** Changes counters and sets, so that changes which other replicas make meanwhile count too. */
    public static Edit update(String collection, String id, Update update) {
        return new Edit(Op.UPDATE, collection, id, update.toJson(), Merge.KEEP, List.of(), null, null);
    }

    public static Edit delete(String collection, String id) {
        return new Edit(Op.DELETE, collection, id, null, Merge.KEEP, List.of(), null, null);
    }

    /** These fields, which the patch gives as null, are set to null and not removed. */
    public Edit keepingNull(List<String> fields) {
        return new Edit(op, collection, id, body, fields, merge, resolves, ifMatch, ifNoneMatch, replaces);
    }

    public Edit merging(Merge merge) {
        return new Edit(op, collection, id, body, nulls, merge, resolves, ifMatch, ifNoneMatch, replaces);
    }

    public Edit resolving(List<Tag> conflicts) {
        return new Edit(op, collection, id, body, nulls, merge, conflicts, ifMatch, ifNoneMatch, replaces);
    }

    /**
     * Replaces or removes only these writes' values, and leaves any others as conflicts. Null restores the usual rule.
     *
     * @param seen such as the {@link Stored#tags} of {@link Records#getWithTags}
     */
    public Edit replacing(@Nullable List<Tag> seen) {
        return new Edit(op, collection, id, body, nulls, merge, resolves, ifMatch, ifNoneMatch, seen);
    }

    /**
     * Refused, with the rest of its batch, unless the record on that replica still has this {@link Stored#etag}.
     *
     * @throws IllegalArgumentException if that is null, as it is for a record from a scan or a query
     */
    public Edit ifUnchanged(@Nullable String etag) {
        if (etag == null) {
            throw new IllegalArgumentException(
                    "there is no ETag to compare " + id + " with. Only a record that was read with get has one");
        }
        return new Edit(op, collection, id, body, nulls, merge, resolves, etag, ifNoneMatch, replaces);
    }

    /** Refused, with the rest of its batch, if that replica has the record. */
    public Edit ifAbsent() {
        return new Edit(op, collection, id, body, nulls, merge, resolves, ifMatch, "*", replaces);
    }

    /**
     * This edit as writes of at most 1 MiB each, for a record that patches have made larger: the edit itself with the
     * first fields, and then patches with the others. Readers may see it half done unless they go in one batch.
     */
    public List<Edit> split() {
        return Splitter.split(this);
    }
}
