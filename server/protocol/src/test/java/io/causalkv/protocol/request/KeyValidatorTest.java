package io.causalkv.protocol.request;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import java.util.List;
import org.junit.jupiter.api.Test;

class KeyValidatorTest {
    private static final Key KEY = Key.of("listings", "1");
    private static final long FOREIGN_LOCATOR = Key.of("accounts", "1").getLocator();

    @Test
    void refusesAKeyWithTheLocatorOfAnotherKeyspace() {
        assertThat(listRequests(KEY)).allMatch(request -> KeyValidator.validateRequest(request) == null);
        assertThat(listRequests(Key.ofLocator("listings", FOREIGN_LOCATOR)))
                .allSatisfy(KeyValidatorTest::assertRefusal);
    }

    @Test
    void letsOnlyAListingOfAllKeyspacesLeaveOneKeyspace() {
        Key firstKey = Key.ofLocator("", 0);

        assertRefusal(createListing(KEY, firstKey, KEY.getLocator()));
        assertRefusal(createListing(KEY, KEY, Long.MAX_VALUE));
        assertThat(KeyValidator.validateRequest(createListing(firstKey, firstKey, Long.MAX_VALUE)))
                .isNull();
    }

    private static List<Request> listRequests(Key key) {
        return List.of(
                new Request.Get(0, key, Context.EMPTY, Request.ReadMode.LATEST, false),
                new Request.Scan(0, new KeyRange(key, null), 1, Context.EMPTY, false),
                new Request.Write(0, key, null, new Version(1, 0), Context.EMPTY),
                new Request.ReadChanges(0, key, 0, null, 1, 1, Context.EMPTY, false),
                createListing(key, key, key.getLocator()));
    }

    private static Request createListing(Key key, Key start, long lastLocator) {
        return new Request.ListPartitions(0, key, start, lastLocator, 1, Context.EMPTY, false);
    }

    private static void assertRefusal(Request request) {
        assertThat(KeyValidator.validateRequest(request))
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.INVALID_REQUEST));
    }
}
