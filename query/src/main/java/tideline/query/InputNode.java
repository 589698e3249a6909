package tideline.query;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tideline.base.budget.Limit;
import tideline.record.column.ValueSyntax;

/**
 * A part of a client's JSON that knows where it lies, so that a complaint about it can say so.
 *
 * @param name its name in its parent, if that is an object
 * @param text of a scalar
 */
public record InputNode(
        String place, String name, JsonToken token, String text, JsonValue value, List<InputNode> children) {
    private static final int MAX_PLACE_CHARS = 256;
    private static final String NOT_UTF_8 = "this is not valid UTF-8.";

    /** @param what names the whole in a complaint */
    public static InputNode parse(byte[] json, String what) {
        // Jackson would put U+FFFD for the bad bytes, and so ask another question.
        if (!ValueSyntax.isUtf8(json, 0, json.length)) {
            throw new BadQueryException(what, NOT_UTF_8);
        }
        try (JsonParser parser = JsonValue.JSON.createParser(json)) {
            if (parser.nextToken() != JsonToken.START_OBJECT) {
                throw new BadQueryException(what, "send a JSON object, in braces.");
            }
            InputNode whole = read(parser, "", "", new int[] {Limit.QUERY_VALUES.max()});
            if (parser.nextToken() != null) {
                throw new BadQueryException(what, "something follows the JSON object. Send just the one.");
            }
            return new InputNode(what, "", whole.token, "", whole.value, whole.children);
        } catch (JsonProcessingException e) {
            throw new BadQueryException(
                    e.getLocation() == null
                            ? what
                            : what + ", column " + e.getLocation().getColumnNr(),
                    "this is not valid JSON.");
        } catch (IOException _) {
            throw new BadQueryException(what, NOT_UTF_8);
        }
    }

    public BadQueryException wrong(String advice) {
        return new BadQueryException(place, advice);
    }

    public boolean isObject() {
        return token == JsonToken.START_OBJECT;
    }

    public List<InputNode> members() {
        require(isObject(), "give an object.");
        return children;
    }

    /** By name, without those that are null. Any member that is not known is refused. */
    public Map<String, InputNode> givenMembers(List<String> known) {
        Map<String, InputNode> given = new HashMap<>();
        for (InputNode member : members()) {
            member.require(known.contains(member.name), "leave this out. The members are " + known + ".");
            if (member.token != JsonToken.VALUE_NULL) {
                given.put(member.name, member);
            }
        }
        return given;
    }

    public List<InputNode> elements() {
        require(token == JsonToken.START_ARRAY, "give an array.");
        return children;
    }

    public String string() {
        require(token == JsonToken.VALUE_STRING, "give a string.");
        return text;
    }

    /** A string as JSON. */
    public String quoted() {
        return '"' + new String(JsonStringEncoder.getInstance().quoteAsString(string())) + '"';
    }

    public boolean truth() {
        require(token.isBoolean(), "give true or false.");
        return token == JsonToken.VALUE_TRUE;
    }

    public void require(boolean right, String advice) {
        if (!right) {
            throw wrong(advice);
        }
    }

    /** For a limit whose status is 400, so that the complaint can name the place too. */
    public void requireWithin(Limit limit, long amount) {
        if (amount > limit.max()) {
            throw wrong(limit.explanation());
        }
    }

    private static InputNode read(JsonParser json, String fullPlace, String name, int[] valuesLeft) throws IOException {
        String place = fullPlace.substring(0, Math.min(fullPlace.length(), MAX_PLACE_CHARS));
        if (--valuesLeft[0] < 0) {
            throw new BadQueryException(place, Limit.QUERY_VALUES.explanation());
        }
        if (json.getParsingContext().getNestingDepth() > Limit.QUERY_DEPTH.max()) {
            throw new BadQueryException(place, Limit.QUERY_DEPTH.explanation());
        }
        JsonToken token = json.currentToken();
        List<InputNode> children = new ArrayList<>();
        if (token == JsonToken.START_ARRAY) {
            while (json.nextToken() != JsonToken.END_ARRAY) {
                children.add(read(json, place + "[" + children.size() + "]", "", valuesLeft));
            }
            JsonValue array =
                    new JsonValue.Array(children.stream().map(InputNode::value).toList());
            return new InputNode(place, name, token, "", array, children);
        }
        if (token == JsonToken.START_OBJECT) {
            Map<String, JsonValue> members = new LinkedHashMap<>();
            while (json.nextFieldName() instanceof String member) {
                json.nextToken();
                InputNode child = read(json, place.isEmpty() ? member : place + "." + member, member, valuesLeft);
                child.require(members.put(member, child.value) == null, "this comes twice. Give it once.");
                children.add(child);
            }
            return new InputNode(place, name, token, "", new JsonValue.Members(members), children);
        }
        return new InputNode(place, name, token, json.getText(), JsonValue.read(json), List.of());
    }
}
