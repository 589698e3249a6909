package tideline.server.upgrade;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import tideline.sync.model.Role;

/** The frames that crossed a link between a depot and a train, in order. */
record Transcript(List<Frame> frames) {
    record Frame(Role sender, byte[] bytes) {}

    static Transcript read(Path file) throws IOException {
        List<Frame> frames = new ArrayList<>();
        for (ByteBuffer in = ByteBuffer.wrap(Files.readAllBytes(file)); in.hasRemaining(); ) {
            Role sender = in.get() == 'd' ? Role.DEPOT : Role.TRAIN;
            byte[] bytes = new byte[in.getInt()];
            in.get(bytes);
            frames.add(new Frame(sender, bytes));
        }
        return new Transcript(frames);
    }

    List<byte[]> saidBy(Role sender) {
        return frames.stream()
                .filter(frame -> frame.sender() == sender)
                .map(Frame::bytes)
                .toList();
    }
}
