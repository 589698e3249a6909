package tideline.server.api.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toUnmodifiableSet;
import static tideline.server.http.Problem.badRequest;
import static tideline.server.http.Problem.quote;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.Limit;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.query.InputNode;
import tideline.query.index.IndexDefinition;
import tideline.record.Edit;
import tideline.record.EntityTag;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.NamedValues;
import tideline.record.Op;
import tideline.record.Precondition;
import tideline.record.UserName;
import tideline.record.range.RangeSet;

/** Turns a client's words into checked values, or into a 400 that says what would have been right. */
public final class InputChecks {
    private InputChecks() {}

    public static Key writable(Key key) {
        if (key.collection().equals(IndexDefinition.COLLECTION)) {
            throw badRequest(
                    "The collection '" + key.collection() + "' is reserved. Define and drop indexes at /v1/indexes.");
        }
        return key;
    }

    public static Key key(String collection, String id) {
        id(id);
        return new Key(collection(collection), id);
    }

    public static String id(String id) {
        requireUnicode(id);
        if (id.isEmpty() || id.getBytes(UTF_8).length > Key.MAX_ID_BYTES) {
            throw badRequest("An id must be 1 to 256 bytes of UTF-8, and " + quote(id) + " is not.");
        }
        return id;
    }

    public static String collection(String name) {
        if (!Key.isCollection(name)) {
            throw badRequest("A collection's name must match [a-z][a-z0-9_-]{0,63}, and " + quote(name) + " does not.");
        }
        return name;
    }

    /** @param list null for none */
    public static List<String> ranges(@Nullable InputNode list, Limit most) {
        if (list == null) {
            return List.of();
        }
        list.requireWithin(most, list.elements().size());
        for (InputNode range : list.elements()) {
            String text = range.string();
            try {
                RangeSet.parse(List.of(text));
            } catch (IllegalArgumentException e) {
                throw range.wrong("this is not a range. " + e.getMessage());
            }
        }
        return list.elements().stream().map(InputNode::string).toList();
    }

    public static String userName(String name) {
        if (!UserName.isLegal(name)) {
            throw badRequest(
                    "The name of a user or a role must match " + UserName.FORM + ", and " + quote(name) + " does not.");
        }
        return name;
    }

    public static Tag tag(String text) {
        Tag tag = Lineage.parse(text);
        if (tag == null) {
            throw badRequest(quote(text) + " is not a tag. Give one as a write returned it: writer:clock:tick.");
        }
        return tag;
    }

    public static Merge merge(@Nullable String text) {
        return switch (text) {
            case "keep" -> Merge.KEEP;
            case "latest" -> Merge.LATEST;
            case null -> Merge.KEEP;
            default -> throw badRequest("The merge rule must be keep or latest, not " + quote(text) + ".");
        };
    }

    public static Op op(String text) {
        return switch (text) {
            case "put" -> Op.PUT;
            case "patch" -> Op.PATCH;
            case "delete" -> Op.DELETE;
            default -> throw badRequest("The op must be put, patch, update or delete, not " + quote(text) + ".");
        };
    }

    /** @param tags null if the edit replaces whatever its replica shows */
    public static Edit replacing(Edit edit, @Nullable List<Tag> tags) {
        return tags == null ? edit : replacing(edit, new NamedValues(new HashSet<>(tags)));
    }

    public static Edit replacing(Edit edit, NamedValues named) {
        if (edit.merge() != Merge.KEEP || !edit.resolves().isEmpty() || edit.salvaged() != null) {
            throw badRequest(
                    "A write with 'replaces' removes no other values, so it takes neither merge=latest nor 'resolves'.");
        }
        return edit.replacing(named);
    }

    /** From the two headers, or from the members of a batch line that stand for them. */
    public static Precondition precondition(@Nullable String ifMatch, @Nullable String ifNoneMatch) {
        if (ifNoneMatch != null) {
            if (ifMatch != null || !ifNoneMatch.equals("*")) {
                throw badRequest("A write takes one condition: If-Match with an ETag, or If-None-Match with *.");
            }
            return new Precondition.Absent();
        }
        return switch (ifMatch) {
            case null -> Precondition.NONE;
            case "*" -> new Precondition.Present();
            default -> new Precondition.Unchanged(entityTags(ifMatch));
        };
    }

    private static Set<String> entityTags(String list) {
        String[] parts = list.split(",", Limit.ENTITY_TAGS.max() + 1);
        Limit.ENTITY_TAGS.require(parts.length);
        return Arrays.stream(parts).map(String::strip).map(EntityTag::asGiven).collect(toUnmodifiableSet());
    }

    /** JSON can escape half of a surrogate pair, which has no form in UTF-8. */
    public static void requireUnicode(String text) {
        int at = 0;
        while (at < text.length()) {
            int codePoint = text.codePointAt(at);
            if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
                throw badRequest("An id or a field's name holds half of a surrogate pair. Send both halves.");
            }
            at += Character.charCount(codePoint);
        }
    }
}
