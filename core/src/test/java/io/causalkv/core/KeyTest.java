package io.causalkv.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

class KeyTest {
    @Property
    void encodingKeepsEveryField(@ForAll @Size(max = 40) byte[] partitionKey, @ForAll @Size(max = 40) byte[] sortKey) {
        Key key = Key.fromEncoded(Key.of("carts", "eu1", partitionKey, sortKey).getEncoded());
        assertThat(key.isWellFormed()).isTrue();
        assertThat(key.getKeyspace()).isEqualTo("carts");
        assertThat(key.getHome()).isEqualTo("eu1");
        assertThat(key.getPartitionKey()).isEqualTo(partitionKey);
        assertThat(key.getSortKey()).isEqualTo(sortKey);
    }

    @Property
    void itemsOfOnePartitionAreOrderedBySortKey(
            @ForAll @Size(max = 4) byte[] left, @ForAll @Size(max = 4) byte[] right) {
        Key partition = Key.of("carts", "user:1");
        assertThat(Integer.signum(partition.withSortKey(left).compareTo(partition.withSortKey(right))))
                .isEqualTo(Integer.signum(Arrays.compareUnsigned(left, right)));
        assertThat(Locator.toPartition(partition.withSortKey(left).getLocator()))
                .isEqualTo(partition.getLocator());
    }

    @Test
    void partitionKeyAndSortKeyDoNotRunTogether() {
        assertThat(Key.of("carts", null, "ab", "c")).isNotEqualTo(Key.of("carts", null, "a", "bc"));
    }

    @Test
    void detectsLocatorThatDoesNotMatchFields() {
        byte[] encoded = Key.of("carts", "user:1").getEncoded().clone();
        encoded[5] ^= 1;
        assertThat(Key.fromEncoded(encoded).isWellFormed()).isFalse();
    }

    @Test
    void refusesKeyPastLimit() {
        assertThat(Key.of("carts", null, new byte[1000], new byte[24]).getSortKey())
                .hasSize(24);
        assertThatThrownBy(() -> Key.of("carts", null, new byte[1000], new byte[25]))
                .isInstanceOfSatisfying(
                        InvalidInputException.class,
                        e -> assertThat(e.getCode()).isEqualTo(ErrorCode.KEY_TOO_LARGE));
    }

    @Test
    void escapesControlCharactersAndSeparatorsInText() {
        assertThat(Key.of("carts", "eu1", "a/b\n", "c")).hasToString("carts@eu1/a%2Fb%0A/c");
    }

    @Test
    void refusesAnUnpairedSurrogateInEachField() {
        String text = "a\ud83d";

        assertThatThrownBy(() -> Key.of(text, "p")).hasMessage("the keyspace has an unpaired surrogate");
        assertThatThrownBy(() -> Key.of("k", text, "p", "")).hasMessage("the home has an unpaired surrogate");
        assertThatThrownBy(() -> Key.of("k", text)).hasMessage("the partition key has an unpaired surrogate");
        assertThatThrownBy(() -> Key.of("k", null, "p", text)).hasMessage("the sort key has an unpaired surrogate");
        assertThat(Key.of("k", text + "\ude00")).hasToString("k/a%F0%9F%98%80");
    }
}
