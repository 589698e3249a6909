package tideline.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Some of a query's matches, read at one instant.
 *
 * @param bookmark for {@link Query#following}, or null at the end
 * @param index the one that the replica used, or null if it scanned
 */
public record Page<T>(
        List<Stored<T>> records,
        @Nullable String bookmark,
        @Nullable String index) {}
