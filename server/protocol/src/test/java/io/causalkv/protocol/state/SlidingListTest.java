package io.causalkv.protocol.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class SlidingListTest {
    /** A step that is not negative inserts that sort key. Any other removes an element. */
    @Property
    void behavesLikeASortedList(@ForAll List<@IntRange(min = -20, max = 60) Integer> steps) {
        var list = new SlidingList<String>();
        var expected = new ArrayList<Integer>();
        for (int step : steps) {
            if (step >= 0) {
                int index = list.findFirstAbove(step);
                assertThat((long) index)
                        .isEqualTo(expected.stream().filter(key -> key <= step).count());
                list.insert(index, step, "element " + step);
                expected.add(index, step);
            } else if (!expected.isEmpty()) {
                int index = -step % expected.size();
                list.remove(index);
                expected.remove(/* index */ index);
            }
        }

        assertThat(list.size()).isEqualTo(expected.size());
        for (int index = 0; index < expected.size(); index++) {
            assertThat(list.getSortKey(index)).isEqualTo((long) expected.get(index));
            assertThat(list.get(index)).isEqualTo("element " + expected.get(index));
        }
    }
}
