package io.causalkv.topology.change;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.topology.TopologyReader;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PolicyChangeTest {
    private static final String TOPOLOGY = """
            sites: {a: {region: eu}, b: {region: eu}, c: {region: eu}, d: {region: us}, e: {region: sa}, f: {region: sa}}
            failure_groups: {grid: [e, f], fiber: [e, f], power: [d, e]}
            keyspaces: {carts: {replicas: 4}, orders: {replicas: 3, regions: [eu, us]}}
            default_keyspace: {replicas: 4, allow_unlisted: false}
            """;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            carts: {replicas: 4} | carts: {replicas: 3} | true | keyspace carts: from 4 to 3 replicas
            replicas: 3 | replicas: 4 | false | keyspace orders: from 3 to 4 replicas
            {carts | {new: {replicas: 3}, carts | true | keyspace new: from 4 to 3 replicas
            {carts | {new: {replicas: 4}, carts | false | keyspace new: created
            [eu, us] | [eu] | false | keyspace orders: from regions [eu, us] to regions [eu]
            [eu, us] | [eu, sa] | true | keyspace orders: from regions [eu, us] to regions [eu, sa]
            , regions: [eu, us] | '' | true | keyspace orders: from regions [eu, us] to any region
            false | true | true | default keyspace: allow_unlisted becomes true
            false | true | false | unlisted keyspaces: writes will be accepted
            , power: [d, e] | '' | true | failure group power: deleted; it had [d, e]
            grid: [e, f], | '' | false | failure group grid: deleted; it had [e, f]
            [d, e] | [d, f] | true | failure group power: from [d, e] to [d, f]
            [d, e] | [d, e, f] | false | failure group power: from [d, e] to [d, e, f]
            f: {region: sa} | f: {region: us} | true | site f: from region sa to us
            f: {region: sa} | f: {region: ap} | false | site f: from region sa to ap
            """)
    void namesAndClassifiesAnEdit(String oldText, String newText, boolean lowersProtection, String description) {
        assertThat(PolicyChange.listChanges(
                        TopologyReader.parseText("previous", TOPOLOGY),
                        TopologyReader.parseText("next", TOPOLOGY.replace(oldText, newText))))
                .contains(new PolicyChange(description, lowersProtection));
    }
}
