package tideline.cli.data;

import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tideline.client.Json;
import tideline.client.Stored;
import tideline.client.Tag;

/** Figures and records as people read them. */
public final class HumanText {
    /** Also Unicode's line separators, and the characters that reorder the text after them. */
    private static final Pattern CONTROL = Pattern.compile("[\\p{Cc}\\x{2028}-\\x{202E}\\x{2066}-\\x{2069}&&[^\\n]]");

    private static final int BAR_CELLS = 24;

    private HumanText() {}

    /** Ids and values come from anywhere in the fleet, and must not be able to steer the terminal. */
    public static String harmless(String text) {
        return CONTROL.matcher(text).replaceAll("\uFFFD");
    }

    /** For an id or a name within a row, which must not be able to start another row. */
    static String oneLine(String text) {
        return harmless(text).replace('\n', '\uFFFD');
    }

    static String row(Stored<Json> record) {
        return oneLine(record.id()) + "  " + record.body() + conflicts(record);
    }

    static String count(long count) {
        return String.format(Locale.ROOT, "%,d", count);
    }

    static String bytes(long bytes) {
        if (bytes < 1000) {
            return bytes + " B";
        }
        int thousands = (int) Math.log10((double) bytes) / 3;
        return String.format(Locale.ROOT, "%.1f %cB", bytes / Math.pow(1000, thousands), " kMGTPE".charAt(thousands));
    }

    static String duration(long seconds) {
        if (seconds < 60) {
            return seconds + " s";
        }
        if (seconds < 3600) {
            return seconds / 60 + " min " + seconds % 60 + " s";
        }
        return seconds / 3600 + " h " + seconds / 60 % 60 + " min";
    }

    static String bar(double fraction) {
        int filled = Math.clamp((long) (fraction * BAR_CELLS), 0, BAR_CELLS);
        return "[" + "#".repeat(filled) + ".".repeat(BAR_CELLS - filled) + "] " + (int) (fraction * 100) + "%";
    }

    /**
     * Who chose what, and when: each conflicting value on a line of its own, with the tag that resolves it, after the
     * one that is shown. Two writers who chose the same value leave nothing to decide, so that one is passed over.
     */
    static String conflicts(Stored<Json> record) {
        Map<String, Json> shown =
                record.conflicts().isEmpty() ? Map.of() : record.body().members();
        var lines = new StringBuilder();
        record.conflicts().forEach((field, values) -> {
            List<Stored.Conflict> rivals = values.stream()
                    .filter(conflict -> !Objects.equals(conflict.value(), shown.get(field)))
                    .toList();
            if (!rivals.isEmpty()
                    && record.winners().get(field) instanceof Stored.Winner(Tag tag, long millis, var user)) {
                lines.append("\n  shown:    %s = %s  (%s)"
                        .formatted(oneLine(field), shown.get(field), origin(tag, millis) + by(user)));
            }
            for (Stored.Conflict rival : rivals) {
                lines.append("\n  conflict: %s = %s  (%s)"
                        .formatted(
                                oneLine(field),
                                rival.value(),
                                origin(rival.tag(), rival.writtenAtMillis()) + by(rival.writtenBy())));
            }
        });
        return lines.toString();
    }

    static String by(@Nullable String user) {
        return user == null ? "" : " by " + user;
    }

    private static String origin(Tag tag, @Nullable Long millis) {
        return millis == null ? tag.toString() : tag + " at " + Instant.ofEpochMilli(millis);
    }
}
