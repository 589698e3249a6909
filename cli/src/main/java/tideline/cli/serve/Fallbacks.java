package tideline.cli.serve;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Stack;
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

    @Override
    @SuppressWarnings("JdkObsolete") // The Stack is picocli's.
    public boolean preprocess(Stack<String> args, CommandSpec command, ArgSpec unused, Map<String, Object> info) {
        missingArguments(args.reversed(), command, System.getenv()).forEach(args::push);
        return false;
    }

    static List<String> missingArguments(List<String> given, CommandSpec command, Map<String, String> environment) {
        String config = valueOf(CONFIG, given);
        config = config != null ? config : environment.getOrDefault(variable(CONFIG), "");
        ConfigFile file = config.isEmpty() ? new ConfigFile(Map.of()) : read(Path.of(config), command);
        List<String> missing = new ArrayList<>();
        for (OptionSpec option : command.options()) {
            String flag = option.longestName();
            String value = environment.getOrDefault(variable(flag), "");
            value = value.isEmpty() ? file.value(flag.substring(2)) : value;
            if (value != null
                    && valueOf(flag, given) == null
                    && !ServeCommand.ONLY_ON_THE_COMMAND_LINE.contains(flag)) {
                missing.add(flag + "=" + (option.type() == boolean.class ? ConfigFile.asBoolean(value) : value));
            }
        }
        return missing;
    }

    private static ConfigFile read(Path path, CommandSpec command) {
        try {
            ConfigFile file = ConfigFile.read(path);
            file.settings().forEach((flag, values) -> {
                OptionSpec option = command.findOption("--" + flag);
                if (option == null) {
                    throw ConfigFile.unusable(path, "'" + flag + "' is not a flag");
                }
                if (ServeCommand.ONLY_ON_THE_COMMAND_LINE.contains(option.longestName())) {
                    throw ConfigFile.unusable(path, flag + " is given once, on the command line");
                }
                if (values.size() > 1 && !option.isMultiValue()) {
                    throw ConfigFile.unusable(path, flag + " is set twice");
                }
            });
            return file;
        } catch (IllegalArgumentException e) {
            throw new ParameterException(command.commandLine(), e.getMessage(), e);
        }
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

    private static String variable(String flag) {
        return "TIDELINE_" + flag.substring(2).replace('-', '_').toUpperCase(Locale.ROOT);
    }
}
