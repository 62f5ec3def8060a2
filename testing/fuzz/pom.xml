<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance" xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.causalkv</groupId>
    <artifactId>causalkv-parent</artifactId>
    <version>0.5.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>causalkv-fuzz</artifactId>
  <description>Coverage-guided fuzzing of the wire, token and log decoders</description>
  <properties>
    <!-- The inputs per target. For a long run: -Dfuzz.executions=0 -Dfuzz.duration=10m -->
    <fuzz.executions>100000</fuzz.executions>
    <fuzz.duration>1m</fuzz.duration>
  </properties>
  <dependencies>
    <dependency>
      <groupId>io.causalkv</groupId>
      <artifactId>causalkv-server</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.code-intelligence</groupId>
      <artifactId>jazzer-junit</artifactId>
      <version>0.30.0</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- Jazzer fuzzes one target per process. -->
          <reuseForks>false</reuseForks>
          <forkCount>2</forkCount>
          <!-- The small heap turns an allocation that is out of proportion to its input into a finding. -->
          <argLine>"@${causalkv.home}/bin/jvm.options" -Xmx256m -XX:+UseSerialGC</argLine>
          <redirectTestOutputToFile>true</redirectTestOutputToFile>
          <workingDirectory>${project.build.directory}</workingDirectory>
          <environmentVariables>
            <JAZZER_FUZZ>1</JAZZER_FUZZ>
          </environmentVariables>
          <systemPropertyVariables>
            <jazzer.instrument>io.causalkv.**</jazzer.instrument>
            <jazzer.custom_hook_includes>io.causalkv.**</jazzer.custom_hook_includes>
            <jazzer.max_executions>${fuzz.executions}</jazzer.max_executions>
            <jazzer.max_duration>${fuzz.duration}</jazzer.max_duration>
          </systemPropertyVariables>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
