<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 http://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>tideline</groupId><artifactId>tideline</artifactId><version>0.5.1</version></parent>

  <artifactId>tideline-cli</artifactId>
  <description>The command line.</description>

  <dependencies>
    <dependency><groupId>tideline</groupId><artifactId>tideline-server</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>tideline</groupId><artifactId>tideline-client</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>tideline</groupId><artifactId>tideline-mirror</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>info.picocli</groupId><artifactId>picocli</artifactId></dependency>
    <dependency><groupId>de.siegmar</groupId><artifactId>fastcsv</artifactId><version>4.4.1</version></dependency>
    <dependency><groupId>org.apache.commons</groupId><artifactId>commons-compress</artifactId><version>1.28.0</version></dependency>
    <dependency><groupId>org.tukaani</groupId><artifactId>xz</artifactId><version>1.12</version></dependency>
    <dependency><groupId>org.mongodb</groupId><artifactId>bson</artifactId><version>5.17.0</version></dependency>
  </dependencies>

  <!-- bin/tideline runs what is in target/lib. -->
  <build>
    <plugins>
      <plugin>
        <!-- A class that asks for it runs a test for every eight cores at once. -->
        <artifactId>maven-failsafe-plugin</artifactId>
        <configuration>
          <systemPropertyVariables>
            <junit.jupiter.execution.parallel.enabled>true</junit.jupiter.execution.parallel.enabled>
            <junit.jupiter.execution.parallel.config.dynamic.factor>0.125</junit.jupiter.execution.parallel.config.dynamic.factor>
          </systemPropertyVariables>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration><outputDirectory>${project.build.directory}/lib</outputDirectory></configuration>
      </plugin>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <executions>
          <execution>
            <id>libraries</id>
            <phase>prepare-package</phase>
            <goals><goal>copy-dependencies</goal></goals>
            <configuration>
              <outputDirectory>${project.build.directory}/lib</outputDirectory>
              <includeScope>runtime</includeScope>
              <stripVersion>true</stripVersion>
            </configuration>
          </execution>
          <execution>
            <!-- Otherwise each replica needs a temporary folder to unpack its own copies in, and shares no pages. -->
            <id>native-libraries</id>
            <phase>prepare-package</phase>
            <goals><goal>unpack-dependencies</goal></goals>
            <configuration>
              <outputDirectory>${project.build.directory}/lib/native</outputDirectory>
              <includeArtifactIds>rocksdbjni,zstd-jni,netty-transport-native-epoll,netty-tcnative-boringssl-static</includeArtifactIds>
              <includes>librocksdbjni-linux64.so,librocksdbjni-linux-aarch64.so,linux/amd64/libzstd*,linux/aarch64/libzstd*,**/libnetty_*.so</includes>
              <fileMappers>
                <org.codehaus.plexus.components.io.filemappers.RegExpFileMapper>
                  <pattern>linux/(\w+)/libzstd.*</pattern>
                  <replacement>libzstd-jni-$1.so</replacement>
                </org.codehaus.plexus.components.io.filemappers.RegExpFileMapper>
                <org.codehaus.plexus.components.io.filemappers.FlattenFileMapper/>
              </fileMappers>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
