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
    DAMAGED;

    private static final Duration NOTICE = Duration.ofDays(30);

    static List<HealthWarning> about(@Nullable ReplicaHealth health) {
        return Stream.of(values())
                .filter(warning -> health != null && warning.appliesTo(health))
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
        };
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
