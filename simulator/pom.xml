<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 http://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>tideline</groupId><artifactId>tideline</artifactId><version>0.5.1</version></parent>

  <artifactId>tideline-simulator</artifactId>
  <description>The shipped protocol, log and store on virtual time, network and disk.</description>

  <dependencies>
    <dependency><groupId>tideline</groupId><artifactId>tideline-files</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>tideline</groupId><artifactId>tideline-sync</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>tideline</groupId><artifactId>tideline-query</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>tideline</groupId><artifactId>tideline-testkit</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>com.fasterxml.jackson.core</groupId><artifactId>jackson-databind</artifactId></dependency>
    <dependency><groupId>info.picocli</groupId><artifactId>picocli</artifactId></dependency>
    <dependency><groupId>com.code-intelligence</groupId><artifactId>jazzer-junit</artifactId></dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <!-- The tests run side by side in one process, which lasts long enough to repay the optimising compiler.
             They fill every core and never read the clock, so they run at a lower priority than the tests that do. -->
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <forkCount>1</forkCount>
          <argLine>${test.jvm.options} -XX:-UseSerialGC -XX:+UseParallelGC -XX:ThreadPriorityPolicy=1 -XX:JavaPriority5_To_OSPriority=5</argLine>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
