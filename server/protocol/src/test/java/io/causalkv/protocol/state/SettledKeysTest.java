package io.causalkv.protocol.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import org.junit.jupiter.api.Test;

class SettledKeysTest {
    private final SettledKeys keys = new SettledKeys();

    @Test
    void listsOnlyTheWritesThatSettledWhileRecording() {
        addWrite(10);
        keys.setRecording(true);
        addWrite(30);
        addWrite(20);
        addWrite(40);

        assertThat(keys.hasAllKeysAbove(9)).isFalse();
        assertThat(keys.hasAllKeysAbove(10)).isTrue();
        assertThat(keys.listKeys(10, 30)).containsExactly(createKey(30), createKey(20));

        keys.setRecording(false);
        assertThat(keys.hasAllKeysAbove(39)).isFalse();
        assertThat(keys.hasAllKeysAbove(40)).isTrue();
    }

    @Test
    void reportsTheKeysThatItDiscardsAtItsLimitAsMissing() {
        keys.setRecording(true);
        for (int position = 1; position <= SettledKeys.MAX_KEY_COUNT + 1; position++) {
            addWrite(position);
        }

        assertThat(keys.hasAllKeysAbove(SettledKeys.MAX_KEY_COUNT - 1)).isFalse();
        assertThat(keys.hasAllKeysAbove(SettledKeys.MAX_KEY_COUNT)).isTrue();
        assertThat(keys.listKeys(0, Long.MAX_VALUE)).hasSize(1);
    }

    private void addWrite(long position) {
        keys.addWrite(position, createKey(position));
    }

    private static Key createKey(long position) {
        return Key.of("items", "key" + position);
    }
}
