package tideline.client;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Notes the names of one object's own members while it is read. */
final class MemberNames extends JsonParserDelegate {
    private final List<String> names = new ArrayList<>();
    private int depth;

    /** Jackson is past the opening brace if it has read a member that names the subclass. */
    MemberNames(JsonParser parser) throws IOException {
        super(parser);
        if (hasToken(JsonToken.FIELD_NAME)) {
            names.add(currentName());
        }
    }

    List<String> names() {
        return names;
    }

    @Override
    public @Nullable JsonToken nextToken() throws IOException {
        JsonToken token = super.nextToken();
        if (token == JsonToken.FIELD_NAME && depth == 0) {
            names.add(currentName());
        }
        depth += token == JsonToken.START_OBJECT ? 1 : token == JsonToken.END_OBJECT ? -1 : 0;
        return token;
    }

    @Override
    public @Nullable JsonToken nextValue() throws IOException {
        return nextToken() == JsonToken.FIELD_NAME ? nextToken() : currentToken();
    }

    @Override
    public JsonParser skipChildren() throws IOException {
        depth -= hasToken(JsonToken.START_OBJECT) ? 1 : 0;
        return super.skipChildren();
    }
}
