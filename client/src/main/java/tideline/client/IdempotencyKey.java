package tideline.client;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** @param created a time before it was first sent, or null if no other process has sent it */
record IdempotencyKey(String text, @Nullable Instant created) {
    IdempotencyKey {
        // A replica takes an empty key for none, and a header cannot carry every character.
        if (!text.matches("[!-~]{1,255}")) {
            throw new IllegalArgumentException("an idempotency key is 1 to 255 ASCII characters, without spaces");
        }
    }
}
