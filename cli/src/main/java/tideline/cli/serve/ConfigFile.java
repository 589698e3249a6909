package tideline.cli.serve;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tideline.base.text.UserText;

/**
 * The flags of {@code tideline serve}, as lines of {@code flag = value}.
 *
 * @param settings each flag's values, by its name without the dashes
 */
public record ConfigFile(Map<String, List<String>> settings) {
    /** Only at the start of a word, so that a path may have a # in it. */
    private static final Pattern COMMENT = Pattern.compile("(^|\\s)#.*");

    /** @throws IllegalArgumentException with a message for the user */
    public static ConfigFile read(Path file) {
        Map<String, List<String>> settings = new LinkedHashMap<>();
        try {
            int number = 0;
            for (String line : UserText.read(file, UTF_8).lines().toList()) {
                number++;
                String setting = COMMENT.matcher(line).replaceFirst("").strip();
                String[] entry = setting.split("\\s*=\\s*", 2);
                if (setting.isEmpty()) {
                    continue;
                }
                if (entry.length < 2 || !entry[0].matches(entry[1].matches("=*") ? "[a-z-]+" : "[\\w-]+")) {
                    // The line is not quoted, since this may be a file of secrets, which in Base64 end in =.
                    throw unusable(file, "line " + number + " is not 'flag = value'");
                }
                if (entry[1].isEmpty()) {
                    throw unusable(file, entry[0] + " has no value. Give it one, or remove the line");
                }
                settings.computeIfAbsent(entry[0], _ -> new ArrayList<>()).add(entry[1]);
            }
        } catch (UserText.EncodingException e) {
            throw new IllegalArgumentException("cannot use the config file: " + e.getMessage(), e);
        } catch (IOException e) {
            throw unusable(file, e instanceof NoSuchFileException ? "there is no such file" : e.toString());
        }
        return new ConfigFile(settings);
    }

    /** The values of a flag that comes twice are joined, as for peers. */
    public @Nullable String value(String flag) {
        List<String> values = settings.get(flag);
        return values == null ? null : String.join(",", values);
    }

    public @Nullable Path path(String flag) {
        return value(flag) instanceof String value ? UserPath.of(value) : null;
    }

    public boolean isOn(String flag) {
        return value(flag) instanceof String value && Boolean.parseBoolean(asBoolean(value));
    }

    static String asBoolean(String value) {
        return Map.of("1", "true", "yes", "true", "0", "false", "no", "false").getOrDefault(value, value);
    }

    static IllegalArgumentException unusable(Path file, String reason) {
        return new IllegalArgumentException("cannot use the config file " + file + ": " + reason);
    }
}
