package tideline.cli.serve;

import java.nio.file.Path;
import java.util.regex.Pattern;

/**
 * Turns what a user wrote into a path. A config file, a variable and {@code --flag=~/dir} do not pass through a shell, and
 * almost any text is a legal relative path. Taken as it stands, a slip would start a new, empty replica somewhere else.
 *
 * <p>Such text is refused, and not read as it was probably meant: a replica may already have its data under the literal name.
 */
public final class UserPath {
    private static final Pattern QUOTED = Pattern.compile("^[\"'`\\p{Pi}\\p{Pf}„]");
    private static final Pattern UNEXPANDED = Pattern.compile("^[~$]|\\$\\{|\\{\\{");
    private static final Pattern STRAY = Pattern.compile("^[=\\h]|[\\h\";,]$|\\h;|\\p{Cc}");

    private UserPath() {}

    /** @throws IllegalArgumentException with a message for the user */
    public static Path of(String text) {
        if (text.isBlank()) {
            throw new IllegalArgumentException("the path is empty. Write . for the current folder");
        }
        if (QUOTED.matcher(text).find()) {
            throw new IllegalArgumentException(
                    "the path " + text + " is in quotes. Leave them out, even if it has spaces");
        }
        if (UNEXPANDED.matcher(text).find()) {
            throw new IllegalArgumentException("the path " + text
                    + " has a ~ or a variable, which Tideline does not expand. Write it out in full");
        }
        if (STRAY.matcher(text).find()) {
            throw new IllegalArgumentException(
                    "the path '" + text + "' has a stray space, control character or punctuation mark. Remove that");
        }
        return Path.of(text);
    }
}
