package tideline.lab.workload;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/** Free text, drawn by Zipf's law from a vocabulary of random words. Thread-safe. */
final class Words {
    private static final int VOCABULARY = 5_000;

    private final String[] words = new String[VOCABULARY];

    /** Each word as often as it is likely, so that a draw is one look-up: preloading takes billions. */
    private final short[] urn = new short[1 << 18];

    Words(RandomGenerator random) {
        Arrays.setAll(words, _ -> randomWord(random));
        double total = 0;
        for (int rank = 1; rank <= VOCABULARY; rank++) {
            total += 1.0 / rank;
        }
        double sum = 0;
        for (int rank = 1; rank <= VOCABULARY; rank++) {
            int from = (int) (sum / total * urn.length);
            sum += 1.0 / rank;
            Arrays.fill(urn, from, (int) (sum / total * urn.length), (short) (rank - 1));
        }
    }

    /** 8 to 30 words. */
    String note(RandomGenerator random) {
        StringBuilder note = new StringBuilder(256).append(draw(random));
        for (int left = random.nextInt(7, 30); left > 0; left--) {
            note.append(' ').append(draw(random));
        }
        return note.toString();
    }

    String text(RandomGenerator random, int length) {
        StringBuilder text = new StringBuilder(length + 16);
        while (text.length() < length) {
            text.append(draw(random)).append(' ');
        }
        return text.substring(0, length);
    }

    private String draw(RandomGenerator random) {
        return words[urn[random.nextInt(urn.length)]];
    }

    private static String randomWord(RandomGenerator random) {
        StringBuilder word = new StringBuilder();
        random.ints(random.nextInt(3, 11), 'a', 'z' + 1).forEach(word::appendCodePoint);
        return word.toString();
    }
}
