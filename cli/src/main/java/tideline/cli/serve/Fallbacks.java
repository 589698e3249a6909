package tideline.cli.serve;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Stack;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.IParameterPreprocessor;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;

/**
 * Supplies each flag that is not on the command line from its {@code TIDELINE_*} variable, or else from the config
 * file. They become arguments before parsing begins, so all three sources are checked in the same way.
 */
final class Fallbacks implements IParameterPreprocessor {
    private static final String CONFIG = "--config";

    /** Only at the start of a word, so that a path may have a # in it. */
    private static final Pattern COMMENT = Pattern.compile("(^|\\s)#.*");

    @Override
    @SuppressWarnings("JdkObsolete") // The Stack is picocli's.
    public boolean preprocess(Stack<String> args, CommandSpec command, ArgSpec unused, Map<String, Object> info) {
        missingArguments(args.reversed(), command, System.getenv()).forEach(args::push);
        return false;
    }

    static List<String> missingArguments(List<String> given, CommandSpec command, Map<String, String> environment) {
        String config = valueOf(CONFIG, given);
        config = config != null ? config : environment.getOrDefault(variable(CONFIG), "");
        Map<String, String> file = config.isEmpty() ? Map.of() : read(Path.of(config), command);
        List<String> missing = new ArrayList<>();
        for (OptionSpec option : command.options()) {
            String flag = option.longestName();
            String value = environment.getOrDefault(variable(flag), "");
            value = value.isEmpty() ? file.get(flag) : value;
            if (value != null && valueOf(flag, given) == null) {
                missing.add(flag + "=" + (option.type() == boolean.class ? asBoolean(value) : value));
            }
        }
        return missing;
    }

    /** Reads lines of {@code flag = value}. The values of a flag that comes twice are joined, as for peers. */
    private static Map<String, String> read(Path file, CommandSpec command) {
        Map<String, String> values = new HashMap<>();
        try {
            for (String line : Files.readAllLines(file)) {
                String setting = COMMENT.matcher(line).replaceFirst("").strip();
                if (setting.isEmpty()) {
                    continue;
                }
                String[] entry = setting.split("\\s*=\\s*", 2);
                OptionSpec option = command.findOption("--" + entry[0]);
                if (entry.length < 2 || option == null) {
                    throw new IOException("'" + line + "' is not 'flag = value' for any flag");
                }
                if (values.containsKey(option.longestName()) && !option.isMultiValue()) {
                    throw new IOException(entry[0] + " is set twice");
                }
                values.merge(option.longestName(), entry[1], (first, second) -> first + "," + second);
            }
        } catch (IOException e) {
            String reason = Files.exists(file) ? e.getMessage() : "there is no such file";
            throw new ParameterException(
                    command.commandLine(), "cannot use the config file " + file + ": " + reason, e);
        }
        return values;
    }

    private static @Nullable String valueOf(String flag, List<String> args) {
        for (int i = 0; i < args.size(); i++) {
            if (args.get(i).equals(flag)) {
                return i + 1 < args.size() ? args.get(i + 1) : "";
            }
            if (args.get(i).startsWith(flag + "=")) {
                return args.get(i).substring(flag.length() + 1);
            }
        }
        return null;
    }

    private static String asBoolean(String value) {
        return Map.of("1", "true", "yes", "true", "0", "false", "no", "false").getOrDefault(value, value);
    }

    private static String variable(String flag) {
        return "TIDELINE_" + flag.substring(2).replace('-', '_').toUpperCase(Locale.ROOT);
    }
}
