package tideline.lab;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Which of the project's packages each one imports, as the main sources say. */
record PackageImports(Map<String, Set<String>> imports) {
    private static final Pattern IMPORT =
            Pattern.compile("(?m)^import (?:static )?(tideline(?:\\.[a-z]\\w*)+)\\.[A-Z]");

    static PackageImports in(Path project) throws IOException {
        Map<String, Set<String>> imports = new TreeMap<>();
        try (Stream<Path> modules = Files.list(project)) {
            for (Path sources : modules.map(module -> module.resolve("src/main/java"))
                    .filter(Files::isDirectory)
                    .toList()) {
                read(sources, imports);
            }
        }
        if (imports.isEmpty()) {
            throw new IOException("there are no sources in " + project.toAbsolutePath());
        }
        return new PackageImports(imports);
    }

    /** Some packages of which each imports the next, and the last the first. Empty if there are none. */
    List<String> cycle() {
        return cycleAmong(imports.keySet(), new ArrayList<>(), new HashSet<>());
    }

    private List<String> cycleAmong(Set<String> next, List<String> trail, Set<String> visited) {
        for (String name : next) {
            if (trail.contains(name)) {
                return trail.subList(trail.indexOf(name), trail.size());
            }
            if (visited.add(name)) {
                trail.add(name);
                List<String> cycle = cycleAmong(imports.getOrDefault(name, Set.of()), trail, visited);
                if (!cycle.isEmpty()) {
                    return cycle;
                }
                trail.removeLast();
            }
        }
        return List.of();
    }

    private static void read(Path sources, Map<String, Set<String>> imports) throws IOException {
        try (Stream<Path> files = Files.walk(sources)) {
            for (Path file :
                    files.filter(each -> each.toString().endsWith(".java")).toList()) {
                String own = sources.relativize(file.getParent()).toString().replace('/', '.');
                IMPORT.matcher(Files.readString(file))
                        .results()
                        .map(found -> found.group(1))
                        .filter(other -> !other.equals(own))
                        .forEach(imports.computeIfAbsent(own, _ -> new TreeSet<>())::add);
            }
        }
    }
}
