package tideline.client;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Every replica that any depot has met, as one depot knows them. {@code /openapi.json} describes each field.
 *
 * @param unreportedDepots those that the answering depot gets no news from
 * @param featureLevelAwaits the members that must be upgraded or retired before the level rises
 * @param stragglers the depots that answer so late that the answering depot does not wait for their writes
 */
public record FleetStatus(
        String depot,
        @JsonProperty("unreported_depots") List<String> unreportedDepots,
        @JsonProperty("feature_level") int featureLevel,
        @JsonProperty("feature_level_awaits") List<String> featureLevelAwaits,
        List<Entry> replicas,
        List<String> stragglers) {
    /** A depot of an earlier release may send neither list. */
    public FleetStatus {
        featureLevelAwaits = featureLevelAwaits == null ? List.of() : List.copyOf(featureLevelAwaits);
        stragglers = stragglers == null ? List.of() : List.copyOf(stragglers);
    }

    /** If it is not linked, the other fields are as last heard. */
    public record Entry(
            String name,
            String role,
            @Nullable String version,
            @JsonProperty("link_version") int linkVersion,
            boolean linked,
            boolean uncertain,
            String depot,
            @Nullable String follows,
            String state,
            @JsonProperty("last_seen_seconds") long lastSeenSeconds,
            @JsonProperty("unsent_writes") long unsentWrites,
            @JsonProperty("missing_writes") @Nullable Long missingWrites,

            @JsonProperty("seconds_until_snapshot") @Nullable
            Long secondsUntilSnapshot,

            @Nullable Health health,
            List<String> warnings) {
        /** A depot of release 0.3.0 sends none. */
        public Entry {
            warnings = warnings == null ? List.of() : List.copyOf(warnings);
        }
    }

    /** What a replica last said of itself. */
    public record Health(
            @JsonProperty("certificate_expiry_seconds") @Nullable
            Long certificateExpirySeconds,

            @JsonProperty("disk_usable_bytes") long diskUsableBytes,
            @JsonProperty("disk_total_bytes") long diskTotalBytes,
            @JsonProperty("disk_full") boolean diskFull,
            boolean damaged,
            List<String> scope) {
        /** A depot of an earlier release sends no scope. */
        public Health {
            scope = scope == null ? List.of("*") : List.copyOf(scope);
        }

        public Health(
                @Nullable Long certificateExpirySeconds,
                long diskUsableBytes,
                long diskTotalBytes,
                boolean diskFull,
                boolean damaged) {
            this(certificateExpirySeconds, diskUsableBytes, diskTotalBytes, diskFull, damaged, List.of("*"));
        }
    }
}
