package tideline.log.outbox;

/** Each file of the outbox exists twice. Only one copy is ever being changed, so a power cut cannot tear both. */
enum Copy {
    A,
    B;

    String of(String name) {
        return name + (this == A ? ".a" : ".b");
    }

    Copy other() {
        return this == A ? B : A;
    }
}
