package tideline.server.api.rules;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.LimitExceededException;
import tideline.record.Field;
import tideline.server.http.Problem;

/** A collection's JSON Schema. It is compiled when it is first used, so a replica without one loads none of that code. */
public final class RecordSchema {
    private final byte[] json;
    private volatile @Nullable CompiledSchema compiled;

    public RecordSchema(byte[] json) {
        this.json = json;
    }

    public String text() {
        return new String(json, UTF_8);
    }

    /** Throws a 400 if it is no valid schema, or is one that could never be checked. */
    void requireSound() {
        CompiledSchema.requireSound(json);
    }

    /** As below, for a caller outside a replica. A body that cannot be checked within the limits has that for its fault. */
    public @Nullable String faultIn(List<Field> body) {
        try {
            return faultIn(body, new CheckTime()::requireLeft);
        } catch (LimitExceededException exceeded) {
            return exceeded.limit().explanation();
        } catch (Problem problem) {
            return problem.detail();
        }
    }

    /**
     * The field and the rule that a body fails, as part of a sentence, or null if it is valid.
     *
     * @param requireTime is run often, and throws to end the check
     */
    @Nullable
    String faultIn(List<Field> body, Runnable requireTime) {
        CompiledSchema schema = compiled;
        if (schema == null) {
            schema = new CompiledSchema(json);
            compiled = schema;
        }
        return schema.faultIn(body, requireTime);
    }
}
