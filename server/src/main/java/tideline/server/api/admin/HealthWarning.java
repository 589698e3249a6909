package tideline.server.api.admin;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.sync.model.ReplicaHealth;

/** What needs an operator, judged in one place for the API, the metrics, the page and the commands. */
public enum HealthWarning {
    CERTIFICATE_EXPIRING,
    DISK_LOW,
    DISK_FULL,
    DAMAGED,
    /** On a fleet's only depot. A scoped train is no copy, and is stranded if the depot loses writes that it has seen. */
    SCOPES_NEED_A_SECOND_DEPOT;

    private static final Duration NOTICE = Duration.ofDays(30);

    static List<HealthWarning> about(@Nullable ReplicaHealth health, boolean isOnlyDepotOfScopes) {
        return Stream.of(values())
                .filter(warning -> warning == SCOPES_NEED_A_SECOND_DEPOT
                        ? isOnlyDepotOfScopes
                        : health != null && warning.appliesTo(health))
                .toList();
    }

    boolean appliesTo(ReplicaHealth health) {
        return switch (this) {
            case CERTIFICATE_EXPIRING ->
                health.certificateExpirySeconds() instanceof Long seconds
                        && seconds < Instant.now().plus(NOTICE).getEpochSecond();
            case DISK_LOW -> health.isDiskLow();
            case DISK_FULL -> health.diskFull();
            case DAMAGED -> health.damaged();
            case SCOPES_NEED_A_SECOND_DEPOT -> false;
        };
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
