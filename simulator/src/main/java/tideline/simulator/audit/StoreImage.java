package tideline.simulator.audit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import tideline.base.disk.FileTrees;
import tideline.simulator.model.StoreContents;

/** The part of a store that outlives its process. */
public sealed interface StoreImage {
    /** Becomes whichever kind the fleet uses. */
    record Blank() implements StoreImage {}

    record InMemory(StoreContents flushed) implements StoreImage {}

    record InFolder(Path folder) implements StoreImage {
        @Override
        public StoreImage copy() {
            try {
                Path copy = Files.createTempDirectory(folder.getParent(), "copy");
                FileTrees.copy(folder, copy);
                return new InFolder(copy);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        /** Deletes or damages one of the files that the store promises to do without. */
        public void spoilCache(RandomGenerator random) {
            Path cache = folder.resolve(
                    List.of("incoming", "prepared", QueryAudit.FOLDER).get(random.nextInt(3)));
            try (Stream<Path> tree = Files.exists(cache) ? Files.walk(cache) : Stream.empty()) {
                List<Path> files = tree.filter(Files::isRegularFile).sorted().toList();
                if (!files.isEmpty()) {
                    spoil(files.get(random.nextInt(files.size())), random);
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        private static void spoil(Path file, RandomGenerator random) throws IOException {
            byte[] bytes = Files.readAllBytes(file);
            // Not written in place, since a file that was ingested may be another name for one of the store's own.
            Files.delete(file);
            if (bytes.length > 0 && random.nextBoolean()) {
                bytes[(int) (random.nextDouble() * bytes.length)] ^= 1;
                Files.write(file, bytes);
            }
        }
    }

    default StoreImage copy() {
        return this;
    }
}
