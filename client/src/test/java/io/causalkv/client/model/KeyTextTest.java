package io.causalkv.client.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causalkv.core.InvalidInputException;
import io.causalkv.core.Key;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyTextTest {
    @Property
    void parsesWhatAKeyPrints(@ForAll byte[] partitionKey, @ForAll byte[] sortKey, @ForAll boolean hasHome) {
        Key key = Key.of("a@b/c", hasHome ? "eu 1" : null, partitionKey, sortKey);

        assertThat(KeyText.parseKey(key.toString())).isEqualTo(key);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "carts",
                "/alice",
                "carts@/alice",
                "carts/100%",
                "carts/%zz",
                "carts/a\ud83d",
                "carts/a/\ude00",
                "carts%FF/a",
                "carts@%C3/a"
            })
    void refusesMalformedText(String text) {
        assertThatThrownBy(() -> KeyText.parseKey(text)).isInstanceOf(InvalidInputException.class);
    }
}
