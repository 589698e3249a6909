package tideline.client;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;

/** The name of one write, the same on every replica for ever: {@code writer:clock:tick}. */
public record Tag(@JsonValue String text) {
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public Tag {
        if (text.indexOf(':') == text.lastIndexOf(':')) {
            throw new IllegalArgumentException("'" + text + "' is not a tag, which reads writer:clock:tick");
        }
    }

    /** The replica that took the write. */
    public String writer() {
        return text.substring(0, text.indexOf(':'));
    }

    @Override
    public String toString() {
        return text;
    }
}
