package shop;

import io.causalkv.client.CausalKvClient;
import io.causalkv.client.SessionFilter;
import io.causalkv.client.model.KeyText;
import io.causalkv.core.Key;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.http.HttpServletRequest;
import java.util.EnumSet;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.boot.web.servlet.FilterRegistrationBean;
import org.springframework.context.annotation.Bean;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PutMapping;
import org.springframework.web.bind.annotation.RestController;

/** A Spring Boot shop. Arguments: --seed=HOST:PORT and --site=NAME. It prints its port. */
@SpringBootApplication
@RestController
public class Shop {
    public static void main(String[] arguments) {
        var context = SpringApplication.run(Shop.class, arguments);
        // Both versions of Netty must load their native libraries in one process.
        io.netty.channel.epoll.Epoll.ensureAvailability();
        io.causalkv.shaded.io.netty.channel.epoll.Epoll.ensureAvailability();
        System.out.println(context.getEnvironment().getProperty("local.server.port"));
    }

    @Bean
    CausalKvClient createClient(@Value("${seed}") String seed, @Value("${site}") String site) {
        return CausalKvClient.createBuilder().setSeeds(seed).setSite(site).connect();
    }

    @Bean
    FilterRegistrationBean<SessionFilter> registerFilter(CausalKvClient client) {
        var registration = new FilterRegistrationBean<>(new SessionFilter(client));
        registration.setDispatcherTypes(EnumSet.allOf(DispatcherType.class));
        return registration;
    }

    @GetMapping("/*/*")
    String getValue(HttpServletRequest request) {
        return SessionFilter.getSession(request).getText(parseKey(request)).orElse("");
    }

    @PutMapping("/*/*")
    void putValue(HttpServletRequest request) {
        SessionFilter.getSession(request).putText(parseKey(request), request.getQueryString());
    }

    private static Key parseKey(HttpServletRequest request) {
        return KeyText.parseKey(request.getRequestURI().substring(1));
    }
}
